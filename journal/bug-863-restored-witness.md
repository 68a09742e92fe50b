# 863: a restored witness forgets its vote (partly open)

**Found by** an independent test of the ring's fixes (a model), with the script `restored_witness_gap`. It failed in 3 of 3 runs, and held in 2 of 2 with a restart instead of the restore.

**Symptom.** Of three hosts, one is `leaf_only`, and is the witness of a ring of two. One member is cut off. The other reforms with the witness, flushes a message, and crashes.
The witness is restored from an earlier memory snapshot, and the partition heals. The first member reforms with it too. Its client has no notice, and never receives the message.

**Cause.** The witness keeps its epoch and its accepted ballot only in memory. A restart makes it another incarnation, which has no vote. A restore keeps the incarnation, so it votes twice in one epoch.
The fix of [111](bug-111-restored-member-gap.md) checks only the promises of members, by the token's hop, and a witness has none. By reading, this is as old as the witness. The fix of 841 exposed it for this set-up.

**Fix.** Every 50 ms, each member has the witness store the token's hop. Each request states the highest hop that the witness has confirmed to that member, and a witness that lacks it does not vote.
It votes again once both members have passed the token after its refusal. A coordinator passes no token, so the lost past then contains no vote of this epoch.

| Rejected option | Reason |
| --- | --- |
| Compare the witness's stream position, as this page first proposed | It does not advance in an idle cluster, as in the script |
| One hop for both members | A member that knows of no restore would raise it, and hide the restore from the other |
| The witness gives its notices and starts again | A restored daemon that has neither sent nor delivered anything keeps its clients |

**Cost.** 80 small datagrams per second, only in a ring of two. Two fields and three messages in protocol version 7. If a member fails within about 150 ms after the restore of the witness, or is down then, the generation ends with a notice.

**What remains.** The gap is still silent if the stale member was cut off before its next confirmation, up to about 75 ms after the snapshot, or before the snapshot.
For a snapshot at the partition, compare the run in which the witness pauses and the other member crashes at that moment. Both survivors have the same state and inputs in both runs, and in the second they must continue.
Only state outside the snapshot, such as the hypervisor's generation id, distinguishes the runs.

**Tests.** `snapshots::restored_witness_causes_no_gap_at_a_stale_member` was the expected failure, and now also has 16 runs with a snapshot 80 ms before the partition. `witness_that_was_restored_beside_a_working_ring_votes_again` checks the end of the refusal.
`restored_witness_causes_no_gap_at_a_member_that_was_cut_off_at_the_snapshot` is an expected failure.

**Script runs.** It held in 3 of 3 with the fix.

**The hypervisor's counter.** [Its entry](vm-generation.md) checks this proof, and says what a daemon with that device avoids.
