# 702: a rolling restart postpones `daemon_failed`

**Open.** No fix was tried.

**Found by** an independent test of the core (a model).

**Symptom.** One of 7 daemons crashes, and five others get a rolling restart. The `daemon_failed` view came after 12.0 to 13.9 s in 4 of 4 runs, and after 10.1 s without the restarts. The promise is 10 s.

**Cause,** from reading the code. `update_progress` starts the timer when a replica first sees the suspension, so a newly promoted upstream counts from zero. A fix would have to carry the stall time in the log or in the snapshot.

**Test.** `open_bugs::rolling_restart_does_not_postpone_the_removal_of_a_crashed_daemon`, an expected failure. Without its restarts, the daemon is removed within 11 s with 8 of 8 seeds.
