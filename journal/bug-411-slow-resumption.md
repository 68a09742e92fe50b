# 411: a healthy daemon stayed suspended

**Found by** an independent test of the known issues (a model), with `slow_resumption`.

**Symptom.** After several pauses, a daemon needed 10 to 60 s to resume under loss.

**Cause.** `failure_count` never decreased, and at its maximum a daemon had to be more punctual than an active one. Each brief wait of its upstream for a push also restarted the backoff.

**Fix.** That stricter threshold applies only after a suspension for lateness or loss, and the leader periodically halves the counts of active daemons. A backlog of under 100 ms no longer restarts the backoff.
That last change was first left out, because `majority_keeps_ordering_through_120_partitions` failed with it. The cause of that was [418](bug-418-repeated-partitions.md).

**Cost.** One flag per daemon in the replicated state, and a control record.

**Test.** `stalled_recovery::backoff_before_a_resumption_decays` fails without the decay. `leaf_that_has_often_paused_need_not_be_more_punctual_than_an_active_one` fails without the change of the threshold.

The unit test `only_a_long_backlog_restarts_the_backoff_of_a_suspended_daemon` fails without either half of the last change: the resumption comes after 1,030 or 980 ms instead of 640 ms.
Simulations had not distinguished the versions: neither 25 seeds of `leaf_that_has_often_paused_resumes_under_load_and_loss` on 76124ec, nor 18 directed schedules that lose or delay pushes.

**Script runs.** It held in 3 of 3 on ccc3240, with resumptions after 0.75 to 1.41 s.
