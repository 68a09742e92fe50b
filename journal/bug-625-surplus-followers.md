# 625: followers remained beyond `replica_count`

**Found by** an independent test of the operator's tools (a model). Its report and script are lost, so this describes only what the fix shows.

**Symptom.** A rolling restart with a lower `replica_count` left the followers in their role.

**Cause.** A leader with the old value made each restarted host a follower again, and no later leader demoted it.

**Fix.** 2418840: the leader demotes the followers beyond its `replica_count`.

**Test.** `ring_handover::rolling_restart_with_a_lower_replica_count_demotes_the_followers`. It was not run against the code without the fix.
