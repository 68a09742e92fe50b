# 2807: `latency` named a healthy host while a leaf's pauses delayed every safe message

**Found by** an independent test of operation (a model), with real daemons.

**Symptom.** A leaf paused for 70 ms twice a second. It counted no stall in 66 pauses, so `latency` named a ring member that waited for it. `hosts` and the alert `EventLoopStalls` use the same samples.

**Cause.** A stall was only the lateness of a timer. A leaf that waits for datagrams has a distant timer, so a short pause ended before it.

**Fix.** A stall is also the time for which a datagram has waited in the socket, which the kernel's timestamp gives. It counts only from the previous reads and from the end of an intended deferral, so a backlog is not counted in each iteration again. Only the metric changes: the delay that a daemon reports to readers still follows its timers.

**Limit.** A pause during which only a client's request waits, and no datagram or timer, is still not counted.

**Test.** `leaf_counts_the_pauses_during_which_a_datagram_waits` counted 1 to 3 of 20 pauses without the fix.
Its first version queried the metrics before each pause, and passed without the fix, probably because a query sets a near timer.
