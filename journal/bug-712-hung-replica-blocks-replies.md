# 712: one hung replica stopped every reply of the dispatch table

**Found by** an independent test of the clients (a model), on bf408e7, with the script `hung_replica_blocks_replies`. ebafc39 caused it, so no release has it.

**Symptom.** With one of two replicas paused, the leader answered no `set` in 30 s.

**Cause.** The leader waited for `applied` from any member that was not suspended, without a timeout. A hung client stays such a member.

**Fix.** If no other replica has sent anything for 2 s since an update, the leader replies alone, at the next `set`. Any message of a replica restores the wait, so one that keeps requesting the table still holds back the replies.

**Cost.** An update that is confirmed during the hang has one copy, as after a crash of the other replicas.

**Test.** `test_reply_waits_until_a_second_replica_has_the_update` without the resumption, which fails in both languages without the fix.
