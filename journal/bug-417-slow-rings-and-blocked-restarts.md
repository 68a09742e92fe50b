# 417: slow rings, blocked restarts and short removal timeouts

**Partly open:** see [a daemon in a replaced generation](bug-417-replaced-generation.md), and the parts without a test below.

**Found by** a review of the journal's known limits and of the simulator's failed seeds.

**A short `removal_timeout` disconnected healthy leaves** of an upstream whose stream datagrams were lost. At 200 ms they gave `no_quorum` with 24 of 24 seeds, at 300 ms they were removed with 5 of 24, and from 400 ms with none.
Both decisions now wait at least 5 × `suspicion_timeout`, which delays `daemon_failed` for such files. Raising the setting itself was rejected, because clients derive their silence timeout from it.
`leaf_contact::short_removal_timeout_disconnects_no_leaf_of_a_faulty_upstream` was the expected failure, and now also has 200 ms.

**A ring that was too slow for its lease hung without a notice.** Its sequencer had a quorum, so every daemon stayed `active`. A member that has had no lease for two leases now states a loss of the quorum to its daemons and followers.
One stall of the ring counts as at most half a lease. The cost is that sends which a slow period of over 12 s used to delay now end with `no_quorum`, and that a ring which stays slow keeps founding generations.
`timeout_changes::clients_of_a_ring_that_stays_too_slow_get_a_notice` shows it. `quorum_lease::ring_that_is_too_slow_for_the_lease_reports_it` has such a period, and now requires one report in each of two generations instead of one in all.

The first version made a feed's status one byte longer, and `follower_faults::replica_with_a_full_link_loses_its_role` then failed: the member was replaced after over 1 s, in a course without any lapse.
The status now omits a field that followers never read, so its size is unchanged. That test's limit thus does not hold in every course.

**No reload repaired such a ring,** because a proposal is an origin's record, and needs the lease. A daemon whose upstream states the lapse now also sends a longer timeout as a control record, which like an admission needs none.
The lease still derives only from a value that every daemon's file allows:

| Risk | Rule |
| --- | --- |
| A delayed copy restores a proposal after the daemon has lowered its limit | It names the daemon's unconfirmed record, and has no effect once that is ordered. The limit cannot fall earlier |
| It counts as proof that longer leases have ended | It confirms nothing, and causes no step of a decrease |
| The longer timeout enlarges the reduction for a generation with every host, which ends a wait early | A running wait of that daemon restarts, by its new limit |

`timeout_changes::reload_of_a_longer_timeout_repairs_a_slow_ring` was the expected failure. `second_reload_of_a_longer_timeout_repairs_a_slow_ring` has followers, leaves and a first reload that does not suffice.
The three rules are argued, and have no test of their own.

**A daemon that restarted with another host list restored no quorum.** It counted only once its list was ordered, which needs that quorum. It now counts at once if its previous incarnation did, and its stored generation shows that it has been in no other since. Such a restart is equivalent to a reload.
Dropping the rule after a generation's first quorum was not built, because that quorum can rest on old acknowledgements. The cost is one byte for each recent removal in a snapshot.
`generation_continuity::daemon_that_restarts_with_another_list_restores_the_quorum` was the expected failure.

**Parts without a test.**

- Seed 50003654 disconnected a daemon that had returned in time. It passes on cd8798c, with and without bulk clients. The cause was never traced, so the seed may only take another course now.
- A lossy flat ring of hundreds can form more slowly than `removal_timeout`, and then disconnects early clients (`lossy-formation.md`). That showed in 2 of 26 variants of seed 8000674, each of which takes about a minute. They were not rerun.

**A majority waits `removal_timeout` for a crashed ring of one** (`simulator.md`). `majority_does_not_wait_for_the_crashed_only_member_of_its_ring` is the expected failure, with `ring_size = 1`. A founder's crash 2 ms after its quorum cost only 1.3 s in a cluster without clients.
