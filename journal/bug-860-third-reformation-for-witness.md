# 860: one pause causes three reformations beside `leaf_only` hosts

It was the cost of the fix of [841](bug-841-restarted-witness.md).

**Found by** an independent test of that fix (a model), with the script `pause_causes_three_reformations`.

**Symptom.** With three eligible hosts and two `leaf_only` ones, a member's pause causes an exclusion, a change of the witness and a promotion. The promise is two reformations. No message is lost.

**Cause.** The coordinator of the exclusion knew only the ring, so it made the excluded member the witness. The leader then replaced it.

**Fix.** The coordinator takes the witness from its own sequencer, by the leader's rule. The choice of a witness cannot affect the order. A ring of three thus also tolerates a second crash before its refill, if another host runs.

**Cost.** None is known. A spare host that fails together with the member still causes the third reformation.

**Tests.** `ring_handover::pause_of_a_member_beside_leaf_only_hosts_causes_two_reformations` was the expected failure. `ring_of_three_beside_two_hosts_outlasts_crashes_that_are_200_ms_apart` checks that the new witness votes.

**Script runs.** It held in 3 of 3 with the fix.
