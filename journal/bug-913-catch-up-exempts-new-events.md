# 913: after a stall, new events are exempt from the receive limit too (open)

**Found by** an independent test of the core (a model), on 246f59e, with the script `new_reader_exceeds_limit`. It is a cost of the fix of 203, and explains one `slow_reader` report of the record check.

**Symptom.** A daemon pauses for 5 s. A client that connects 1 s later, and reads nothing, stays connected with 50 MB unread at a limit of 256 KiB. It misses no event. `receive_budget_bytes` and the rule of 5 s still apply.

**Cause.** A frame does not say how long it has waited. The daemon therefore exempts every frame for as long again as the stall.

**Rejected, from reading.** The exemption could be limited to connections that existed during the stall. But the sends that other daemons accepted during a stall of the ring can be ordered after a later connection's join, and would evict it. That is the harm of 203, and worse than this one.
An exact rule needs each message's waiting time, as does [924](bug-924-lossy-origin-evicts-reader.md).

**Test.** The expected failure `receiving::reader_that_connects_after_a_catch_up_is_evicted_at_its_limit`.
