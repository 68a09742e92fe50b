# 1130: a token timeout delayed the replacement of a slow member

**Found by** `follower_faults::replica_with_a_full_link_loses_its_role`, after the checksum of [116](bug-116-diverged-replica.md) had changed the size of each message.

**Symptom.** The leader found a member slow 0.74 s after its link had filled. The ring was still incomplete at the test's limit of 1 s.

**Cause.** The member's link dropped its token, so a token timeout removed it before the leader's plan did. After a timeout, promotions wait for 300 ms, so that no snapshot competes with the backlog.

**Fix.** That wait is omitted if a member was already slow and the cluster has followers, which need no snapshot. The replacement now takes 0.91 s in that run.

**Test.** The same one, unchanged.
