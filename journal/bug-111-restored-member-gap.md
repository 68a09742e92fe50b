# 111: a restored ring member causes a silent gap (partly open)

**Found by** an independent test of the known issues (a model), with `restored_member_gap`.

**Symptom.** One of three hosts is cut off while the others deliver a message. Those two go down, and one is restored from an earlier memory snapshot. The third host's client stays connected, and gets another message at that position.

**Cause.** The restored member has forgotten an epoch. With the stale member it is a majority of the previous one, and it promises from memory. It learned of its lost token visits only from a moving token, and a stale member passes none.

**Fix.** Each promise already states the highest hop that its member knows. The coordinator now discards the promise of a member that the token has passed without its knowledge, and sends it that hop.
That member gives its notices and starts again. No format changes, and a member that has only paused is unaffected.

**Wrong guess.** The find and this journal first held that only outside state can distinguish the restore from a pause. In the script, the stale member had seen 0.3 s of the lost past.

**What remains.** The check needs a member of the quorum that has seen the token complete a rotation after the snapshot, which takes 25 ms in an idle ring. The gap is still silent if all of them were cut off by then. [863](bug-863-restored-witness.md) has the case of a ring of two.

In that case no protocol can help. Compare the run in which the restored member pauses at the moment of the snapshot, and the other one crashes then. Both survivors have the same state, clocks and inputs, and there they must continue:
a majority is back within `removal_timeout`. A member could refuse to vote after every pause, but an ordinary pause beside a crash would then end the generation, and restored clocks would still hide the gap.
A complete fix needs state outside the snapshot, such as the hypervisor's generation id.

**Test.** `snapshots::restored_member_causes_no_gap_at_a_stale_member_that_has_seen_a_later_token` fails without the fix. `restored_member_causes_no_gap_at_a_member_that_was_cut_off_at_the_snapshot` is an expected failure.

**Script runs.** It held in 3 of 3 on ccc3240: the stale member's client gets `no_quorum`.

**The hypervisor's counter.** [Its entry](vm-generation.md) checks this proof, and says what a daemon with that device avoids.
