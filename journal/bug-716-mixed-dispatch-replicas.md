# 716: dispatch replicas of 1f108d6 and of this release do not recover together

**Found by** an independent test of the clients (a model), on bf408e7, with the script `mixed_replicas_never_recover`.

**Symptom.** After a restart of all daemons, neither of two replicas synchronized.

**Cause.** Since ebafc39 a recovery needs a `waiting` answer, which the earlier example does not send.

**Fix.** None. Accepting the earlier messages would restore bug 307. The changelog has the upgrade step.

**Test.** `test_recovery_counts_a_replica_that_only_sends_requests` is expected to fail. It imitates the earlier example's request, because the tests have no copy of it.
