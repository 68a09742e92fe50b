# 861: a leaf that was restored during a stall of its ring counted for two generations

**Found by** an independent test of the ring's fixes (a model), with `restored_leaf_counts_twice`.

**Symptom.** Two ring members of five hosts pause for 2 s, while the other three hosts restart and found a generation. One of those is restored from a memory snapshot as the two resume. Both generations then delivered messages at the same time.

**Cause.** Only a resumption started the wait for another generation's lease, and a stalled ring suspends nobody.

**Fix.** A member whose token visits are 1.075 s apart treats every daemon outside the ring as resumed. [418](bug-418-repeated-partitions.md) derives that time.

**Cost.** If the ring's members are no majority of the hosts, sends wait a further 0.4 s after such a stall, or 1.3 s while a host is absent.

**Limit.** An absence can exceed the stall by the silence limits before and after it. One of just over 1.075 s, with a restart, an admission and a restore in it, can thus still go unnoticed. So can a pause that the ring's clocks omit.

**Test.** `snapshots::daemon_restored_during_a_pause_of_its_old_ring_does_not_count_for_both` fails without the fix.

**Script runs.** It held in 3 of 3 on e632b37.

**The hypervisor's counter.** [Its entry](vm-generation.md) checks this proof, and says what a daemon with that device avoids.
