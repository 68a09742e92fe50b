# 863: a restored witness forgets its vote (open)

**Found by** an independent test of the ring's fixes (a model), with the script `restored_witness_gap`. It failed in 3 of 3 runs, and held in 2 of 2 with a restart instead of the restore.

**Symptom.** Of three hosts, one is `leaf_only`, and is the witness of a ring of two. One member is cut off. The other reforms with the witness, flushes a message, and crashes.
The witness is restored from an earlier memory snapshot, and the partition heals. The first member reforms with it too. Its client has no notice, and never receives the message.

**Cause.** The witness keeps its epoch and its accepted ballot only in memory. A restart makes it another incarnation, which has no vote. A restore keeps the incarnation, so it votes twice in one epoch.
The fix of [111](bug-111-restored-member-gap.md) checks only the promises of members, by the token's hop, and a witness has none. By reading, this is as old as the witness. The fix of 841 exposed it for this set-up.

**No fix was tried.** The stale member could compare the witness's stream position with the last one that it had acknowledged. That detects only a snapshot that precedes the partition.

For a snapshot at the partition, compare the run in which the witness pauses and the other member crashes at that moment. Both survivors have the same state and inputs in both runs, and in the second they must continue.
Only state outside the snapshot, such as the hypervisor's generation id, distinguishes the runs.

**Tests.** `snapshots::restored_witness_causes_no_gap_at_a_stale_member` is an expected failure. `restarted_witness_causes_no_gap_at_a_stale_member` has the same schedule with a restart, and passes.
