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

## Views, positions, descriptors and forwarded records

A second reading (a model) showed that only messages had an end-to-end checksum, and that a token holder ordered forwarded records unverified.

| Check | After a mismatch | Test |
| --- | --- | --- |
| Each item gets a checksum of its type, position and content when the sequencer creates it. The recipient verifies that first | `daemon_removed` | `corrupt_view_is_not_delivered`, `message_with_a_corrupt_position_…` |
| Each entry has a CRC. It replaces the check of each applied record, which omitted `origin_seq`, the incarnation, control records and descriptors | The replica gives that notice, and its leaves move | `entry_with_a_corrupt_…` |
| A record of descriptors has a checksum until it is in an entry | Likewise | `corrupt_record_stops_its_upstream_…` |
| An upstream verifies a message before it derives the descriptor | The batch's own records go to the log instead | `message_whose_group_changes_…` |
| A token holder verifies the forwarded records | A received one is left to its sender. An own one stops the member | `ring::forwarding::tests::corrupt_…` |
| Each part of a snapshot has a CRC | The learner waits for another transfer | `learner_rejects_a_corrupt_snapshot_…` |
| A resumption emits the daemon's sum, because a retained item with changed destinations reaches no recipient | `daemon_removed` | `omitted_retained_message_…` |

A stopping replica that had found a mismatch still gave `daemon_stopped`, and now gives `daemon_removed`. A detected mismatch no longer counts as a malformed datagram, so the tests no longer excuse those, except that of the snapshot.

**A first version** started an item's CRC at its type, so an empty item of type 0 had the checksum of a message. The unit test that inverts each bit showed that.

**Cost.** 4 bytes for each item in a stream and each record of descriptors, 9 for each entry, and 8 of memory for each retained item. One more CRC of each message on its upstream, and one more copy of each entry and view. The time was not measured.

## A verdict that ended with its ring

`copy_of_a_diverged_leader_does_not_outvote_a_healthy_member` failed after an unrelated change of timing. The copy and the healthy member had stopped, while the diverged leader still waited for the log to order its own report.
The ring then shrank to that leader. Each poll derived the verdict from the present members, so it was gone, and the leader served its misled leaves again. That happened for each tried corruption from 240 to 300 ms after the stop.

A sequencer now keeps the verdict at each change of the ring, and its replica stops at once if the next ring no longer supports it.

## Still open

**Wrong events can precede the notice.** `notice_precedes_every_message_after_the_gap`, `notice_precedes_every_message_after_an_omitted_retained_one` and `diverged_replica_delivers_no_wrong_position_before_its_notice` are expected to fail.

No check can prevent that while a daemon delivers on one replica's word. A replica that has lost a membership sends exactly the stream that a healthy one would send if the client had not been due those messages, and the daemon has no other input.
So each delivery would have to wait for a second replica's result. That means a second stream for each daemon, or a checkpoint and its reports, about two rotations, before each message.
The test's case, a crash of the diverged replica, could be closed by a sum at the start of the new stream. The new upstream would have to scan the daemon's whole backlog for it, and the case without a crash would remain. See the [attempt](#attempt-a-sum-at-the-start-of-a-new-stream).

**A copy of a diverged leader can stop a healthy member,** with notices. Three of the four tests `copy_of_a_leader_that_diverges_after_…` are expected to fail.

**State after the last check is unprotected.** No set of checksums can cover every change: some instruction uses the data after its last verification, and a change in between leaves every compared value intact. A further check only shortens that interval.
Two such intervals are long, and could be shortened:

| State | Expected failure | Why it has no checksum |
| --- | --- | --- |
| A daemon's local recipients | None | Each message would have to verify the whole set. Not built. The [member lists](#member-lists) have one now |
| A frame in a client's queue | `frame_that_changes_in_the_queue_is_rejected` | It needs a change of the client protocol, which the libraries of 1f108d6 could not use. See the [attempt](#attempt-a-checksum-for-each-frame-in-a-queue) |

Datagram headers, and control records before their encoding, have only the authentication on the network.
A field outside the digest and the groups, such as the list of free group indexes, is still detected only when it changes an item.

## Member lists

**The proofs, checked.** Both hold: a daemon with one stream cannot tell an omission from a message that was not due, and some instruction follows each last check.
The reason against a checksum of the member lists did not. A local join copies the whole list anyway, and a suspension scans it.

**Fix.** Each list has the sum of its bytes, which a change updates from the changed members alone. The daemon verifies it before it builds a view from the list, and gives `daemon_removed` after a mismatch.
The sum has 8 bits, so that it is computed as fast as the copy. It detects every change of one byte, and misses one in 256 others. The local recipients still have no checksum.

**Test.** `corrupt_member_list_is_not_delivered` was the expected failure.

## Attempt: a checksum for each frame in a queue

A prototype appended a CRC to each frame of both shared-memory queues, and the reader verified it. `frame_that_changes_in_the_queue_is_rejected` then passed.
But the trailer changes the queues' byte counts. `queue_equals_its_model` and one test of a graceful stop failed, and two suites of the Rust library had not ended after 45 s. Those were not traced.
A complete version needs a capability, a second layout for the libraries of 0.3.0, and a CRC of each delivery, and would still leave the socket transport and the client's own copy unchecked. It was not kept.

## Attempt: a sum at the start of a new stream

In a prototype of 35 lines, a new upstream subtracted the daemon's retained items from the sequencer's sum, and sent the result as the first frame. The daemon added the repeated items, and compared before its first new one.
`notice_precedes_every_message_after_the_gap` and `notice_precedes_every_message_after_an_omitted_retained_one` then passed, as did the other tests of their two modules. 88 of 89 tests of failovers, late leaves, snapshots and lost payloads passed, and the other failed without the sum too.

It was not kept, because it is incomplete in ways that can harm a healthy daemon. It scans the whole store in one step for each new stream. By reading, a stream that skips items while its window is full cannot renew its sum, so the daemon would be removed falsely.
It also lacks the check of the protocol version. With those three corrected, it would close the two tests, but not the case without a crash.
