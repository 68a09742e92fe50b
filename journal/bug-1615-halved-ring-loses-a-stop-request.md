# 1615: beside `leaf_only` hosts, a graceful stop was still reported as `daemon_failed`

**Found by** an independent test of the fix of [1503](bug-1503-majority-stop-is-reported-as-failure.md) (a model), with the script `late_stop_request`.

**Symptom.** In about 40% of a majority's stops, one or two daemons exited 2 s after the others, and were reported as failed. No message was lost.

**Cause.** The fix of [1502](bug-1502-leaf-only-host-loses-the-ring.md) released half of the members at the first request. Their removals ended the quorum, and a ring without a lease orders no further request.

**Fix.** While the quorum lasts, the leader waits for every member's request, for up to half of `removal_timeout`.

**Limit.** A request that follows the end of the lease is still not ordered, as in 1503.

**Cost.** The members leave with the last of them.

**Test.** `ring_handover::late_member_of_a_stopping_majority_is_replaced_by_a_leaf_only_host` fails without the fix.
