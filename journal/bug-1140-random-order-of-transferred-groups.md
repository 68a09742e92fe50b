# 1140: the simulator was not deterministic with a large group table

**Found by** a run of the simulation suite, in which `ring_handover::restart_of_a_majority_waits_for_a_long_transfer` timed out. About 450 other runs passed.

**Cause of the nondeterminism.** A transfer lists the groups in the order of `GroupTable`, whose hasher had a random seed. That order changes the sizes of the chunks, and thus the timing.

It cannot make replicas diverge: a learner inserts each group by name, and the table's checksum is a sum. A reading of the core's other hash maps found no order that reaches an item or a datagram.
They are only looked up, filtered, summed or sorted first, except that a snapshot encodes three of them, which changes neither its size nor its decoded value.

**Fix.** `Config::hash_seed` seeds the sequencer's table in the simulator. A daemon keeps a random seed, because clients choose the names. Sorting the names was rejected, because it would stall the leader.

**Test.** `ring_handover::transfers_of_a_founder_and_of_a_former_learner_are_deterministic` failed in 3 of 3 runs without the seed. A first version with 4,000 groups passed without it.

**The timeout** showed in 2 of 560 simulator seeds. It is bug [1331](bug-1331-transfer-drops-token.md).
