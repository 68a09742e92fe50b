# 109: survivors of a lost ring differed on safe messages (partly open)

**Found by** an independent test of the known issues (a model), with `safe_after_ring_loss` and `flushed_safe_message_lost`.

**Symptom.** After the crash of the ring's majority, some survivors had delivered a safe message and others had not. A flushed one could reach no member.

**Cause.** Without a ring, nobody passed the last committed items on. A `flush` returned once the release had reached the sender's daemon alone.

**Fix.** 2418840: such a daemon asks every replica for its next items before the notice (`item_recovery.rs`). In addition, a safe message, and each later request of its connection, is confirmed only once every active daemon has acknowledged its position.

**What remains.** Only replicas supply items, so if none that has an entry survives, leaves can still differ on an unflushed message. A crashed daemon can also have delivered a message that no survivor delivers. Both need the crash of more ring members than the ring tolerates, and each client gets a notice.

Neither has a fix that keeps *no gaps* and lets agreed messages pass a silent leaf:

1. Let daemon A deliver the safe message m, and let an agreed message x for leaf B precede m in the order. If B lacks x, the crash of the replicas and of x's sender destroys it. B then has m's payload, but cannot deliver it without a gap.
   So a relay of releases between leaves is no fix: A knows nothing of B's items, and cannot even state that there is no such x.
2. A must therefore hold m back until every active daemon has acknowledged all its items before m's position. That position must be fixed first, because it defines those items.
3. Every agreed message for A that is ordered meanwhile follows m, and waits with it. If B has just failed, that lasts until its suspension, although the guarantees say that agreed messages do not wait for a failed leaf.
   Ordering none meanwhile makes them wait just as long.

Nor may a surviving member deliver an entry that it holds without knowing of its commit. It cannot distinguish the crash from a partition in which the majority has replaced that entry.

**Cost.** The confirmation of a safe message takes one more round of acknowledgements, and occupies the send window meanwhile. This was not measured.

**Test.** `ring_loss::` in the simulator. `flushed_safe_message_has_reached_its_member_when_the_whole_ring_crashes` fails without the delayed confirmation. Three others fail without the requests for items.
None failed without a member's inference of a commit from a leaf's position, so `surviving_members_infer_a_commit_that_only_leaves_have_seen` was added, which does.
`leaves_deliver_the_same_safe_messages_when_the_whole_ring_crashes` and `leaf_delivers_a_safe_message_that_a_member_of_the_crashed_ring_has_delivered` are expected failures.

**Script runs.** Both held in 3 of 3.
