# 307: the dispatch table lost confirmed updates

**Found by** independent tests of failover and of earlier leads (models), on 1f108d6, with the scripts `table_counts_replica_twice`, `denied_rows_empty_table` and `sole_replica_confirms_update`.

**Symptom.** The leader confirmed `load-42 2 cancelled`, and a later one answered `load-42 1 truck-7`, or had an empty table.

**Cause.** The recovery counted a crashed replica's connection and its restart as two replicas. A transfer accepted missing rows, and a denial ended the donor. The leader replied while no other replica had a table.

**Fix** (ebafc39). A recovery needs answers to one request from all replicas, which shows that they ran at the same time. The recipient verifies the sum of the versions, and a denial is retried. The leader replies once a second replica has acknowledged the update.

**Cost.** A reply takes one more round trip, and each standby sends one message per update. See also bug 712.

**Test.** `test_restarted_replica_does_not_count_twice`, `test_denied_rows_neither_end_the_donor_nor_give_an_empty_table` and `test_reply_waits_until_a_second_replica_has_the_update`. The first passed without the fix at first, and now crashes the replica with the lower connection id.

**Runs.** With the fix of bug 822, each of the three unchanged scripts held in 3 of 3 runs with each example.

**A suspended replica.** The leader replies alone while the other replica's daemon is suspended. That replica still gets the update from its daemon, even after a crash of the leader's host: `test_suspended_replica_gets_an_update_that_the_crashed_leader_confirmed_alone`.
The update is lost if it also loses its connection first. Both replicas have then failed, which is outside what a reply guarantees. Waiting for it instead would let one failure stop every reply, which was bug 712.

## A majority

That exception was still a loss of a confirmed update after two failures, and an example is copied. The leader now replies only once a majority of the configured replicas has the update.
Two replicas then tolerate no failure, which reverses the fix of [bug 712](bug-712-hung-replica-blocks-replies.md) for that count, so the documents run three. Its timeout, and the rule for replicas of 1f108d6 ([bug 716](bug-716-mixed-dispatch-replicas.md)), are deleted.

| Way to count the copies | Result |
| --- | --- |
| Each connection's latest `applied UPDATE_COUNT` | With five replicas, the leader, one replica and its restart are a majority |
| The same, cleared at each view | A paused daemon can order the dead process's acknowledgement after its successor's join |
| **Acknowledgements of the `set`'s position** | All senders were members at that position, so they are distinct processes. A replica that is synchronized later counts only for a resend |

The first two were rejected on paper.

**Tests.** `test_reply_waits_until_a_majority_has_the_update`, `test_leader_does_not_reply_alone`, `test_replica_and_its_restart_are_one_copy_of_an_update` and `test_recovery_waits_for_the_majority_that_has_a_confirmed_update`.
