# 411: a healthy daemon stayed suspended (partly open)

**Found by** an independent test of the known issues (a model), with `slow_resumption`.

**Symptom.** After several pauses, a daemon needed 10 to 60 s to resume under loss.

**Cause.** `failure_count` never decreased, and at its maximum a daemon had to be more punctual than an active one.

**Fix.** That stricter threshold applies only after a suspension for lateness or loss, and the leader periodically halves the counts of active daemons. A further change, which tolerated a brief backlog during the backoff, was left out: no test needed it, and `majority_keeps_ordering_through_120_partitions`, which is sensitive to any change of timing, failed with it.

**Cost.** One flag per daemon in the replicated state, and a control record.

**Test.** `stalled_recovery::backoff_before_a_resumption_decays` fails without the fix. `leaf_that_has_often_paused_resumes_under_load_and_loss` passes without it too, so no test shows the change of the threshold.

**Script runs.** It failed in 1 of 1 on a busy machine, with resumptions after 1.1, 1.8 and 5.8 s.
