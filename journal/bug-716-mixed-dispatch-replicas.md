# 716: dispatch replicas of 1f108d6 and of this release did not recover together

**Found by** an independent test of the clients (a model), on bf408e7, with the script `mixed_replicas_never_recover`.

**Symptom.** After a restart of all daemons, neither of two replicas synchronized.

**Cause.** Since ebafc39 a recovery needs a `waiting` answer, which the earlier example does not send.

**Wrong guess.** The bug stayed open at first, because counting a request would restore [bug 307](bug-307-dispatch-table-loses-updates.md): a crashed replica and its restart could count as two.

**Fix.** The earlier example repeats its request only after receiving it. So two requests since the last view show that its process ran after that view, as did each process that answers a later request. It then counts.

**Cost.** About ten lines in each example. An earlier replica that has the most updates still recovers by its own rule, with bug 307.

**Test.** `test_recovery_counts_a_replica_that_only_sends_requests` imitates the earlier example, because the tests have no copy of it. As an expected failure it sent one request. It now requires that one is not enough, and that the second is.
In both languages it fails without the fix, and also if one request counts.
