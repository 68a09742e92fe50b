# 1023: a host that had missed a decrease and one more change refused the current file

**Found by** an independent test of the operator's tools (a model), with the script `missed_decrease_refuses_file`.

**Symptom.** A host returned with an old key or list and a higher `suspicion_timeout_ms`. It refused the reload of the current file, and stayed `searching`.

**Cause.** The fix of [630](bug-630-returning-host-refuses-file.md) accepts the lower value only after an admission, which needed the rest of that file.

**Fix.** A process that has never seen a quorum accepts any value once it has searched for its longest lease. No ring counts it then, and its restart would do the same. [1062](bug-1062-paused-host-refuses-file.md) and [1063](bug-1063-searching-host-accepts-decrease.md) have corrected that condition.

**A mistake.** The first version took the search's start from a value that a reload of `hosts` resets to 0, which would have skipped the wait.

**Cost.** The reload waits until the daemon has run for one lease.

**Test.** `host_changes::daemon_that_has_never_seen_a_quorum_accepts_a_lower_timeout_after_one_lease` in the simulator, which fails without the fix.
