# 116: a diverged replica caused a silent gap (partly open)

**Found by** a review of [the digest's limits](state-digest.md) (a model). It has no script, because no natural divergence is known. The simulator injects one.

**Symptom.** A replica omitted a leaf's messages, and crashed before its next digest report. The leaf moved to another upstream, and its clients stayed connected with a gap.

**Cause.** An upstream acknowledges an idle stream by itself, and a leaf skips every position that it has passed. Only the replica's own report could reveal the omission.

**Fix.** The sequencer adds up the positions of each daemon's items, and emits that sum to each daemon that a lost or demoted replica has served since its last matching report. A daemon whose own sum differs gives `daemon_removed`, and joins again.

**Cost.** Each replica makes one addition for each destination of each item, which was not measured. The loss of a replica adds an item for each of those daemons, and a snapshot has up to 10 more bytes for each daemon.

**A first version** emitted the sum at every change of upstream, so also without a fault. That shifted every simulated run, and two tests failed. Both depend on their seeds, and neither cause was traced:

- `late_leaves::leaf_with_a_full_link_is_suspended_once` had a wait of 69 ms against its bound of 30 ms. Without any sum, 2 of 4 other seeds give 150 and 161 ms with followers.
- `follower_that_loses_most_large_datagrams_is_demoted` saw the demotion as `lagging` instead of `slow`. Of 8 other seeds, 7 gave `slow`, and all 8 without any sum.

**Test.** `divergence::leaf_of_a_diverged_replica_that_crashes_gets_a_notice` in the simulator, for a leader, a member and a follower, and the mutation `no-position-sum`. A unit test of the sequencer covers a leaf that has moved before the loss.

## Still open

- **Messages after the gap can precede the notice,** as with any divergence. They are those that were ordered between the crash and the move. `notice_precedes_every_message_after_the_gap` is expected to fail.
  Holding them until the sum arrives was rejected on paper: one missing payload would then withhold a healthy leaf's whole backlog.
- **The sum does not cover an item's content.** A replica that sends a wrong view at the right position, and then crashes, is not detected.
- **Copies of a diverged leader can outvote the healthy members.** The digest covers the group table only through its items, so a lost membership can be copied long before it shows.
  `copy_of_a_diverged_leader_does_not_outvote_a_healthy_member` is expected to fail.

No rule for the votes can close the last case. Take a leader, its recent copy and an older member that differs from both. The reports are the same whether the older member was corrupted, or the leader before the copy.
A wait for the next checkpoint before a copy may vote was therefore rejected on paper. Stopping all three would let any one corruption end the generation.
A fix must compare a hash of the learner's whole group table with a second replica's before the promotion. That was not built.
