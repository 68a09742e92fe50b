# 2504: the smaller of two failure domains got half of the ring

**Found by** an independent test of the core (a model).

**Symptom.** With 18 and 6 hosts, one restart left 5 of the 9 members in the smaller domain. Its failure then disconnected every client. With an even `ring_size` no restart was needed.

**Cause.** Five rules each compared the member counts of two labels, and none knew which domain the quorum can lose.

**Fix.** All five use one rating, `LabelCounts`. A domain whose failure leaves a majority of `hosts` gets less than half of the ring while another has a candidate. The sequencer's `is_ring_uneven` uses it too, so it needs protocol version 9. At version 8 the leader keeps the even spread, because an earlier build would undo an uneven one.

**What remains.** If nearly all hosts of the larger domain are `leaf_only`, no complete ring survives the smaller one. The ring is then completed rather than kept small.

**Tests.** `label_spread::smaller_of_two_domains_never_keeps_half_of_the_ring`, and the property test of [2505](bug-2505-distant-host-never-joins-ring.md). Both fail without the fix.
