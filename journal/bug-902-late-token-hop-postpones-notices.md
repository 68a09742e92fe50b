# 902: a late hop of the token in a lost ring postponed `no_quorum`

It was not shown on real processes.

**Found by** the simulator, as the seed 92500043 among the [failing seeds](bug-902-failing-seeds.md#later-seeds).

**Symptom.** A ring of four loses two members for good, while the token is being lost between the other two. If it passes between them later, their clients get `no_quorum` one `removal_timeout` after that hop, and not after the loss of the ring.
With the default of 10 s, a hop after 2, 5 or 8 s gives the notice after 12.6, 15.6 or 18.6 s, instead of 10.5 s. In the seed, the two members also answer joins again, which delays the next founding.

**Cause.** By reading, `Member::is_working` depends on `ring.progress_at`, which a single hop renews although the ring cannot commit. That renews `heard_at` and `available_at`.
The seed's trace has such a hop, 11 ms after a loss of all datagrams ends. Whether it explains the seed's whole delay was not checked.

**Fix.** Once a member has ceased to count as working, it does so again only after two visits of the token, which prove a complete rotation, or in the next epoch.

**Cost.** After a stall of over five token timeouts that ends without a reformation, the streams resume up to two rotations later.

**Test.** `ring_loss::late_token_hop_in_a_lost_ring_does_not_postpone_the_notices` fails without the fix. It does not cover the delayed founding.
