# 1615: beside `leaf_only` hosts, a graceful stop was reported as `daemon_failed`

**Found by** an independent test of the fix of [1503](bug-1503-majority-stop-is-reported-as-failure.md) (a model), with the script `late_stop_request`.

**Symptom.** In about 40% of a majority's stops, one or two daemons exited 2 s after the others, and were reported as failed. No message was lost.

**Cause.** The fix of [1502](bug-1502-leaf-only-host-loses-the-ring.md) released half of the members at the first request. Their removals ended the quorum, and a ring without a lease orders no further request.

**Failed attempt.** In 820532a, the leader waited for every member's request while the quorum lasted. With followers, 6 of 12 runs still had the bug, and the wait caused [1630](bug-1630-wait-for-requests-loses-the-ring.md), so it was undone.

**Fix.** In the [one stop procedure](graceful-stop.md), the barrier ends all of their connections at once, and one record removes the majority after the handover.

**Test.** `ring_handover::late_member_of_a_stopping_majority_is_reported_as_stopped`.
