# 711: a pause of the senders' daemon evicted fast readers on other daemons

**Found by** an independent test of client connections (a model), on bf408e7.

**Symptom.** Eight senders of 4 MB/s in total shared a daemon, which paused for 4 s. A reader with four times that rate, on a healthy daemon, got `slow_reader` 0.1 s after the resumption.

**Cause.** The fix of [203](bug-203-catch-up-evicts-readers.md) needed a suspension of the reader's own daemon, or a stall of all its deliveries. Any other traffic prevented that stall.

**Fix.** A message also belongs to a catch-up if its sender's daemon is suspended, or has resumed within the length of its suspension plus 1 s.
Counting all messages after any resumption was rejected on paper: one unstable daemon would lift every receive limit in the cluster.

**Cost.** During those periods, each delivery decodes the sender's name and looks it up.

**Test.** `burst_is_a_catch_up_only_just_after_the_resumption_of_its_origin`.
It fails with the fix disabled. The reproducer held in its one run, on cd8798c.
