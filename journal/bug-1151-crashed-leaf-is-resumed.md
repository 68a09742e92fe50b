# 1151: a crashed leaf was resumed during a loss of the quorum

**Found by** the simulator, in a new test of the fix of [1102](bug-1102-crash-during-catch-up.md). It was not shown on real processes.

**Symptom.** Without a quorum, one leaf crashes, and another returns from a pause of 4 s one second later. The crashed one was resumed too, and completed a quorum for 0.2 s. That restarted the timeout of `no_quorum`.

**Cause.** `assess_suspended_daemon` adds the threshold of lateness to the silence that it allows. The returning leaf's delay raises that threshold to seconds, and without a quorum no backoff applies.

**Fix.** A daemon that was suspended as silent is resumed only after a later datagram. A new stream has always required that.

**Rejected.** A fixed limit on the silence would still resume a leaf that has crashed within that limit.

**Cost.** None.

**Test.** `slow_catch_up::leaf_that_crashes_during_a_loss_of_the_quorum_is_not_resumed` was the expected failure.
