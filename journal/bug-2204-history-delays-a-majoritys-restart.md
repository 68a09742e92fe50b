# 2204: the handover of the history delayed a majority's restart

**Found by** seed 100011768 of `campaign --operations`.

**Symptom.** 10 of 19 hosts stopped, and started again after the last exit. The clients of the other 9 got `no_quorum`.

**Cause.** A daemon hands its history over after its removal, for up to `removal_timeout`. The removal of a majority ends the quorum, and the other daemons wait just as long for its return.

**Fix.** A daemon that has had no quorum for a quarter of `removal_timeout` declines further offers, so the handover ends. It knows that time, and a removed daemon does not know whether the quorum remains.

**Rejected on paper.** A handover before the removal would keep all of the history, but would have to repeat for the messages that are ordered meanwhile.

**Cost.** A majority's restart can lose the part of the history that 2.5 s do not copy. A replay of it fails explicitly. The end of the generation would have lost all of it.

**Second fix.** That cost showed in about one of five such stops of the simulator's history campaign. A replica whose stop ends the quorum now copies its unowned segments before it reports its closure, while it still votes. The pass after its removal then only has the messages since, and the further copies. Repeating the pass is cheap, because the survey shows what has an owner.
The stopping daemons can exit up to `removal_timeout` later, but the time without a quorum is unchanged. On the slow links of `stop_of_all_active_daemons_waits_for_a_recipient_that_catches_up`, the stop takes 36 s instead of 26 s, so both bounds of that test are 10 s later. So the test below now measures the exits from the end of the quorum, and not from the notices.
`restart_of_a_majority_keeps_the_history` and three seeds of that campaign show the fix.

**Third fix.** A `leaf_only` daemon took no copy before it was a replica, which it becomes only at the end of the quorum. That was also the cause of seed 369. From protocol version 9, it states its free bytes as a last resort, and the first pass uses those if no other daemon runs. `restart_of_a_majority_keeps_the_history_beside_leaf_only_hosts` was the expected failure.

**Open.** A stopping leaf does not know whether the quorum will end, so it still has only 2.5 s. `restart_of_a_majority_keeps_the_history_of_its_leaves` is the expected failure. A new item at the barrier could tell it, which was not tried.

**Test.** `handover_of_the_history_leaves_a_majority_time_to_restart`.

## A changed bit in the index

**Cause.** A source skips a message whose name hash does not match the filter, and still adds its link. A changed bit in that hash therefore hid the message from a complete round.

**Fix.** The unused byte of each row is the XOR of its other bytes, and a scan refuses a row that differs. The reader then uses the other holders, or reports the gap. `read_of_a_row_with_a_changed_bit_is_refused` fails without it.

## Crashes in turn

**Cause.** Nothing replaced a crashed holder's copy. So `commit_copies` crashes within `history_ms` lost messages, even if the cluster was complete again before each.

**Fix.** After a removal without a graceful stop, each daemon with a holder's shard surveys all daemons. If a message is on fewer daemons than it has holders, the first of those offers its own segment to one more. A second copy of a surviving shard needs no new message, so it works at version 8. Rebuilding the lost shard would need a round over all of its related ones.

**Costs.** Each such pass sends a request to every daemon, and copies whole segments, which also have unaffected messages. The failed daemon's clients replay at the same time, so a pass starts only 1 s after the last removal and the last request of a replay.

**Limit.** At 2 MiB/s, the copies of a full store do not end before it expires, and continuous replays prevent them. The promise therefore still counts all crashes within `history_ms`.

**Tests.** `copies_after_a_crash_keep_the_history_through_further_crashes` and `copies_after_a_crash_wait_for_the_end_of_the_replays` fail without their parts of the fix.

**Expected failure.** `restart_of_a_majority_keeps_the_history_beside_leaf_only_hosts_at_version_8`.
