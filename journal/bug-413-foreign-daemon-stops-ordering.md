# 413: another cluster's daemon at a crashed leaf's address stopped the ordering

**Found by** an independent test of the ring (a model), with the script `foreign_generation_stall`.

**Symptom.** Nothing was ordered for 10 s, until the leaf's removal.

**Cause.** That daemon answered each heartbeat with its own generation, and each such answer ended the ring's lease.

**Fix** (80f9cb0). A ring member ends its lease once for each other generation. A renewal then shows that this generation still has its majority, and by [101](bug-101-replaced-generation-revives.md) the other cannot take it over later.

**Cost.** Each member remembers 64 generations.

**Test.** `generation_continuity::daemon_of_another_cluster_at_the_address_of_a_crashed_leaf_does_not_stop_the_ordering`.
