# 1151: a crashed leaf is resumed during a loss of the quorum (open)

**Found by** the simulator, in a new test of the fix of [1102](bug-1102-crash-during-catch-up.md). It was not shown on real processes.

**Symptom.** Without a quorum, one leaf crashes, and another returns from a pause of 4 s one second later. The crashed one is resumed too, and completes a quorum for 0.2 s. That restarts the timeout of `no_quorum`.

**Cause.** By reading, `assess_suspended_daemon` adds the threshold of lateness to the silence that it allows. The returning leaf's delay raises that threshold to seconds, and without a quorum no backoff applies.
A limit on that silence was not tried.

**Test.** The expected failure `slow_catch_up::leaf_that_crashes_during_a_loss_of_the_quorum_is_not_resumed`.
