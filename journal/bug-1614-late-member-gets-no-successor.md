# 1614: a member with a late request got no `leaf_only` successor

**Found by** an independent test of the fix of [1502](bug-1502-leaf-only-host-loses-the-ring.md) (a model), with the script `late_stop_request`.

**Symptom.** Nine of 12 hosts stopped on saturated cores, and the others were `leaf_only`. The last member exited after 10 s without a successor, and the remaining clients got `no_quorum`.

**Cause.** The wait for a successor began only once that member's removal was granted. The quorum and the lease had ended before its request, which was thus never ordered.

**Fix.** The wait also runs for a member that must leave the ring without having asked.

**Wrong guess.** One pause of up to 90 ms does not delay a request enough in the simulator. Fifteen of 45 ms do.

**Cost.** None found.

**Test.** `ring_handover::late_member_of_a_stopping_majority_is_replaced_by_a_leaf_only_host` fails without the fix.
