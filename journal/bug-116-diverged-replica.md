# 116: a diverged replica caused a silent gap (wrong events can still precede the notice)

**Found by** a review of [the digest's limits](state-digest.md) (a model). It has no script, because no natural divergence is known. The simulator injects one.

**Symptom.** A replica omitted a leaf's messages, and crashed before its next digest report. The leaf moved to another upstream, and its clients stayed connected with a gap.

**Cause.** An upstream acknowledges an idle stream by itself, and a leaf skips every position that it has passed. Only the replica's own report could reveal the omission.

**Fix.** The sequencer adds up the positions of each daemon's items, and emits that sum to each daemon that a lost or demoted replica has served since its last matching report. A daemon whose own sum differs gives `daemon_removed`, and joins again.

**Cost.** Each replica makes one addition for each destination of each item, which was not measured. The loss of a replica adds an item for each of those daemons, and a snapshot has up to 10 more bytes for each daemon.

**A first version** emitted the sum at every change of upstream, so also without a fault. That shifted every simulated run, and two tests failed. Both depend on their seeds, and neither cause was traced:

- `late_leaves::leaf_with_a_full_link_is_suspended_once` had a wait of 69 ms against its bound of 30 ms. Without any sum, 2 of 4 other seeds give 150 and 161 ms with followers.
- `follower_that_loses_most_large_datagrams_is_demoted` saw the demotion as `lagging` instead of `slow`. Of 8 other seeds, 7 gave `slow`, and all 8 without any sum.

**Test.** `divergence::leaf_of_a_diverged_replica_that_crashes_gets_a_notice` in the simulator, for a leader, a member and a follower, and the mutation `no-position-sum`. A unit test of the sequencer covers a leaf that has moved before the loss.

## Wrong content

The sum covered only positions, so a replica that sent a wrong view or member list and then crashed was not detected. It now includes the CRC of every item that is no message.
`leaf_that_got_a_wrong_view_from_a_replica_that_crashes_gets_a_notice` tests that.

## Copies of a diverged leader

A learner copies the leader's state. The digest covered the group table only through its items, so a lost membership could be copied long before it showed, and the copies then outvoted the healthy members.

| Corruption | Detection | Test in `divergence` |
| --- | --- | --- |
| A group changes outside the code for joins and leaves | Each group has a checksum. The export verifies it, and the leader stops as diverged. The learner verifies it too, and the sum of all | `leader_with_a_corrupt_group_stops_before_it_is_copied` |
| A wrong join or leave, or any change that the digest covers | The sum of the checksums is part of the digest. A copy's vote decides nothing until a majority of the older members has matched at a later checkpoint | `copy_of_a_diverged_leader_does_not_outvote_a_healthy_member` |

The second rule had been rejected on paper, because a leader, its copy and an older member give the same reports whichever of the two older ones is wrong. That holds only until the next checkpoint, now that the digest covers the table.
If a corruption falls into that time and half of the older members differ, they all stop, and the generation ends with notices. Delaying each promotion until that checkpoint would avoid this, but would slow every repair of the ring.

**Cost,** not measured. Two CRCs for each join and leave on each replica, one for each member in an export and an import, and one for each item that is no message, on each replica and recipient. A snapshot has up to 5 more bytes for each group.

## Retained payloads

A payload can stay in memory for seconds while a recipient is suspended, and nothing detected a change of it. Each copy outside the log now gets a CRC when it is stored, on a replica and at its origin.
A copy that differs at a read counts as absent, so the existing search replaces it, or ends in `payload_lost`. The simulator's `replicas::corrupt_payloads` tests that.

The checksum in a payload's id could not serve: it continues the origin's earlier records, and depends on the boundaries of the fragments, which a holder does not know.

**Cost,** not measured: one CRC for each stored copy, and one for each read. No entry or datagram grows.

## The log, retained items and buffers

A changed byte in a log entry, a retained item or a stream's buffer was delivered. Only an upstream's intake verified a record.

| Check | After a mismatch | Test in `corrupt_messages` |
| --- | --- | --- |
| The origin appends a CRC when it accepts a send. A recipient daemon copies the message into the clients' frame without it, and verifies that copy | That daemon gives `daemon_removed`, and handles no further item | `corruption_in_a_stream_buffer_…`, `corrupt_retained_item_…` |
| A replica verifies each origin's record before it applies it. That also covers joins, and group names, whose change would send a message elsewhere | The replica gives that notice. It has emitted nothing wrong, so its leaves get the message from another | `leaves_of_a_replica_with_a_corrupt_log_…` |
| A replica verifies each such record as it passes it to its feeder or into an entry | Likewise. The origin submits it again. In the log, it would stop every replica | `corrupt_record_stops_its_upstream_…` |

**A first version** appended the plain CRC. A CRC over bytes that end with their own CRC is a constant, so a record's checksum no longer depended on its message, and a restored daemon could continue its lost past.
Two tests in `snapshots` showed that. The appended value is now a permutation of the CRC, and `message_checksum.rs` has a unit test for it.

| Rejected | Why |
| --- | --- |
| The sequencer skips a corrupt record | A replica with the only corrupt copy would give its leaves a gap until the next checkpoint |
| An upstream stops at a corrupt retained item, so that its leaf gets another's copy | A learner copies the leader's items, so one leaf could stop each such replica in turn |

**Cost.** 4 bytes for each message, and one more fragment for a message over 16 KiB. One CRC of each message at its origin, one CRC and one copy on each recipient daemon, and one CRC of each record in the log on each replica and at each hop toward the log.
A corruption between an entry's creation and its transmission ends the generation, with notices.

## Still open

**Wrong events can precede the notice.** `notice_precedes_every_message_after_the_gap` is expected to fail.

No check can prevent that while a daemon delivers on one replica's word. A replica that has lost a membership sends exactly the stream that a healthy one would send if the client had not been due those messages, and the daemon has no other input.
So each delivery would have to wait for a second replica's result. That means a second stream for each daemon, or a checkpoint and its reports, about two rotations, before each message.
The test's case, a crash of the diverged replica, could be closed by a sum at the start of the new stream. The new upstream would have to scan the daemon's whole backlog for it, and the case without a crash would remain, so it was not built.

**Only messages have an end-to-end checksum.** A view or a position that changes in a retained item or a buffer is delivered. `corrupt_messages::corrupt_view_is_not_delivered` is expected to fail.
A CRC in every item would close that, but not a change in the recipient's own member lists or in a client's queue. Descriptors and control records have no checksum either, so only the digest detects their change, if it reaches a minority of the ring.
A field outside the digest and the groups, such as the list of free group indexes, is still detected only when it changes an item.

**Limits, by reading.** A record is not verified again after it has waited for the token. With followers, a change there stops every replica, with notices.
A second reading (a model) found that a stopping daemon gave `daemon_stopped` after a mismatch. It now gives `daemon_removed`, which `corruption_during_a_stop_is_not_reported_as_a_complete_stop` tests.
