# 1341: a majority's stop promoted no successor once its leaves had left

**Found by** reading the planner for [1421](bug-1421-late-member-loses-the-ring.md). It was shown in the simulator.

**Symptom.** Eight of nine hosts stopped, including the whole ring of three, and started once all had exited. The remaining leaf's client got `no_quorum`.

**Cause.** The removal of the five stopping leaves ended the quorum, without which the leader began no transfer. The members exited 2 s later.

**Fix.** If every member of such a stop is leaving, the leader promotes without a quorum too. A transfer that had begun could always end in a promotion without one. The next ring still orders requests only with a quorum and a lease.

**Cost.** None found.

**Test.** `graceful_stop::majority_hands_the_ring_to_a_leaf_after_the_loss_of_the_quorum` fails without the fix.
