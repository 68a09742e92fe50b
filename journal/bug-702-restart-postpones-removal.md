# 702: a rolling restart postponed `daemon_failed`

**Found by** an independent test of the core (a model).

**Symptom.** One of 7 daemons crashes, and five others get a rolling restart. The `daemon_failed` view came after 12.0 to 13.9 s in 4 of 4 runs, and after 10.1 s without the restarts. The promise is 10 s.

**Cause.** `update_progress` started the timer when a replica first saw the suspension, so a newly promoted upstream counted from zero.

**Fix.** The snapshot carries the leader's time for each suspended daemon, without the stalls of the ring. The time that the snapshot spends in transit does not count.

**Cost.** About 10 bytes of the snapshot for each suspended daemon.

**Test.** `stalled_recovery::rolling_restart_does_not_postpone_the_removal_of_a_crashed_daemon`, which was an expected failure. The script is lost, so the fix has run only in the simulator.
