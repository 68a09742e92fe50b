# 1630: the wait for every member's request lost the ring

**Found by** an independent test of 820532a (a model), with the script `backlog_beside_leaf_only`. It was a regression of that commit's fix of [1615](bug-1615-halved-ring-loses-a-stop-request.md).

**Symptom.** Nine of 12 hosts stopped for 5 to 8 s, the others were `leaf_only`, and one member had a stalled reader. In 9 of 11 runs, four daemons exited as members, and the remaining clients got `no_quorum`.

**Cause.** Each halving of the ring waited 5 s for that member's request, which follows its wait for the reader. Two such waits used up the other members' limit.

**Fix.** That wait is removed.

**Cost.** 1615 is open again. It only mislabels a stop.

**Test.** `ring_handover::members_of_a_stopping_majority_do_not_wait_for_a_late_request` fails without the fix. The simulator has no client backlog, so pauses delay the request.

**Script runs.** It held in 11 of 11.
