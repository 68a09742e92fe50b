# 1140: the simulator was not deterministic with a large group table

**Found by** a run of the simulation suite, in which `ring_handover::restart_of_a_majority_waits_for_a_long_transfer` timed out. About 450 other runs passed.

**Cause of the nondeterminism.** A transfer lists the groups in the order of `GroupTable`, whose hasher had a random seed. That order changes the sizes of the chunks, and thus the timing.

It cannot make replicas diverge: a learner inserts each group by name, and the table's checksum is a sum. A reading of the core's other hash maps found no order that reaches an item or a datagram.
They are only looked up, filtered, summed or sorted first, except that a snapshot encodes three of them, which changes neither its size nor its decoded value.

**Fix.** `Config::hash_seed` seeds the sequencer's table in the simulator. A daemon keeps a random seed, because clients choose the names. Sorting the names was rejected, because it would stall the leader.

**Test.** `ring_handover::transfers_of_a_founder_and_of_a_former_learner_are_deterministic` failed in 3 of 3 runs without the seed. A first version with 4,000 groups passed without it.

**Cause of the timeout.** 2 of 560 simulator seeds show it, 65 and 496 on fa558a1. The transfers overflow the leader's transmit queue of 64 KiB, so it counts as lossy, and leaves the ring for `packet_loss` before they end.
The next leader starts the transfers again, which takes longer than the 12 s that the test allows between two exits.

The remaining members keep waiting, and the generation was intact at the timeout, so this was not changed. The test's limit is unchanged too: a change of the core's timing still has a chance of about 0.4% to make it fail, but then in every run.
