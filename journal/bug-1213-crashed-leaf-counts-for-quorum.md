# 1213: a leaf that crashed without a quorum counted as catching up

**Found by** an independent test of the core's fixes (a model), with the script `crashed_leaf_counts_as_catching_up`. It was a regression of the fix of [1102](bug-1102-crash-during-catch-up.md).

**Symptom.** `no_quorum` and `daemon_failed` came after 18 s instead of 10 s.

**Cause.** A short time without progress counted as progress, but each suspension restarts that time. The leaf alternated between `silent` and `catching_up`.

**Fix.** The daemon must also have just been heard.

**Cost.** None.

**Test.** `slow_catch_up::leaf_that_crashes_without_a_quorum_does_not_count_as_catching_up`, which fails without the fix.
