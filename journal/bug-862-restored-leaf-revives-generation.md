# 862: a restored leaf revives a replaced generation (open)

**Found by** an independent test of the ring's fixes (a model), with `CHECK=revival restored_leaf_counts_twice`.

**Symptom.** Two ring members of five hosts are cut off, while the other three restart and deliver messages in a new generation. Within `removal_timeout`, one of the three is restored from an earlier memory snapshot, and reaches only the two.
The old generation orders again after one lease. Its clients have no notice, and have missed the new one's messages.

**Cause.** The restored leaf is the old incarnation, and states that it has never left.

**Why there is no fix.** Compare the run in which the leaf only pauses from the snapshot to the restore, and nobody restarts. The three daemons on that side have the same state, clocks and inputs in both runs.
In the second they are a majority that has returned within `removal_timeout`, and must continue. Only state outside the snapshot, such as the hypervisor's generation id, distinguishes the runs.

**Test.** `snapshots::restored_leaf_does_not_revive_a_replaced_generation`, an expected failure.

**The hypervisor's counter.** [Its entry](vm-generation.md) checks this proof, and says what a daemon with that device avoids.
