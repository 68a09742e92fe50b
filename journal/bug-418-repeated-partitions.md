# 418: repeated partitions stall the majority (partly open)

**Found by** the simulator test of 120 partitions of random minorities of 16 daemons, 1.2 per second.

**Symptom.** A message between connected daemons waited up to 6.2 s, against a limit of 1 s. With 6 of 8 seeds the backlog got over 0.1% of the sends refused, so `majority_keeps_ordering_through_120_partitions` failed after about every second change of the core's timing.

**Cause.** While the quorum depended on resumed daemons, the ring waited one lease for each. Such a daemon may have been restored from a memory snapshot, after a time in another generation that still counts it.
The next partition often began within that wait, and its daemons then had to wait in turn.

**Earlier attempt.** e3e1ed3 counted a resumed daemon at once. Two generations then ordered at the same time after a restore, so da58f89 restored the wait.

**Fix.** Two rules, which are safe only together:

1. After the wait that follows an admission, a generation counts only the daemon's echoes of rounds that began at most 125 ms before the end of that wait. A daemon must thus stay for 1.075 s before any of its echoes counts.
2. A resumed daemon does not wait if no gap of that length between its echoes has ended in the last lease. A gap runs from the start of one echoed round until the next echo is known, so it errs on the long side.

The leader puts each round's echoes into the token, so that the next leader has the history too. A member that was promoted within the last lease exempts nobody.
Nor does a ring that could run without the hosts of another generation, which can have had the short wait. Without a quorum, rounds now continue at their usual interval if a majority echoes them.

| 8 seeds | Longest wait | Refused sends of 200,000 |
| --- | --- | --- |
| Before | 4.4 to 6.2 s | 0 to 5,166 |
| After | 0.6 to 2.7 s, and under 1 s with 3 seeds | 0 |

**Cost.** One bit for each daemon in the token, once per round. The first sends of a new generation can wait for up to two more rounds on a slow ring.
The argument assumes that a daemon does not restart with a lower `suspicion_timeout`, lose its lease file, and get restored, all within that gap.

**What remains.** A daemon that was absent for longer, as in two consecutive partitions, still waits.
A further attempt ended that wait once a quorum of other daemons had echoed a round that began after the resumption. It gained nothing, and was not kept: with 8 seeds, the longest wait was 0.8 to 2.5 s instead of 0.9 to 3.2 s, and under 1 s with 3 seeds instead of 4.
Even without any wait, 2 of 15 runs exceeded 1 s, because a minority that has most of the ring stops the ordering.

**Test.** `failover::daemons_that_return_from_a_short_partition_count_for_quorum_at_once` shows the exemption. `snapshots::daemon_restored_after_a_short_absence_does_not_count_for_both` shows two ordering generations without rule 1.
Its first version could not fail: the daemon was on the other generation's ring, which stopped at the restore.
`failover::waits_through_120_partitions_are_under_1_s` remains an expected failure. It now requires 8 seeds instead of one, because a single one passes by chance.

**A replaced check.** With the longer token, `late_leaves::lossy_leaf_is_suspended_once` measured a longest wait of 30.3 ms against a limit of 30 ms. With followers, 32 runs without any fault have 28.2 to 29.8 ms, so that limit no longer measured the leaf.
ccc3240 allowed 4 ms more than a run without the fault, and 30 ms for the 99.9th percentile. That is about 18 ms without followers, but about 33 ms with them, which a second reading (a model) found less strict.
The original limit holds on 2bc6af1, so the tests now assert it too. With followers its margin is under 2 ms, and a change of timing can fail it.
