# 860: one pause causes three reformations beside `leaf_only` hosts

**Open.** It is the cost of the fix of [841](bug-841-restarted-witness.md).

**Found by** an independent test of that fix (a model), with the script `pause_causes_three_reformations`.

**Symptom.** With three eligible hosts and two `leaf_only` ones, a member's pause causes an exclusion, a change of the witness and a promotion. The promise is two reformations. No message is lost.

**Cause.** The coordinator of the exclusion knows only the ring, so it makes the excluded member the witness. The leader then replaces it.

**Why the fix stays.** Without the second reformation, a crash during the pause disconnects every client. A ring of three could name a spare witness in advance, which was not built.

**Test.** The expected failure `ring_handover::pause_of_a_member_beside_leaf_only_hosts_causes_two_reformations`.
