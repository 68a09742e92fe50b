# 924: sends that a lossy uplink has delayed get fast readers evicted (open)

**Found by** an independent test of the clients (a model), on 246f59e, with the script `lossy_origin_evicts_reader`. It is a sequel of 711.

**Symptom.** Four leaves each send 1 MB/s, and lose 75% of their outgoing datagrams for 8 s. When the loss ends, a reader on a healthy daemon gets `slow_reader`, although it is twice as fast as its group.

**Cause.** The reader's daemon learns of another daemon's delay only from its suspension. A leaf that still answers is not suspended, so its accepted sends arrive as one ordinary burst.

**No fix was tried.** The origin knows how long each send has waited, and could mark it. That changes records, items and the output to clients. Suspending such a leaf instead would stop its few sends that get through.

**Test.** The expected failure `late_leaves::leaf_whose_sends_wait_for_seconds_is_suspended` shows the cause: sends wait 3 to 4.5 s without a suspension. The simulator has no receive limits.
