# 4042, 3205: alerts missed what happened around a restart

**Found by** the independent test of the operator's tools (4042), and the review of the assumptions about outside systems (3205), both by models.

| Bug | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 4042 | All daemons crashed and restarted within 1 s, the history ended, and no alert fired | Only a surviving daemon counts a removal | A daemon keeps the file `SOCKET_PATH.running` until its stop. The next process exports `previous_process_crashed`, on which `DaemonCrashed` fires |
| 3205 | A client of a replaced pod could not resume, and no alert fired | `increase` misses what a process counts before its first scrape | In a process's first 10 minutes, any total above 0 fires. `ClientsDisconnected`, `RequestsDiscarded` and `SlowReaderDisconnected` had the same mistake |

An alert on a change of the generation was rejected, because it would fire for each SIGTERM to a cluster of one. A stale socket file as the evidence would miss a panic and a reboot.

**Open.** A daemon that crashes again before each scrape fires only `DaemonDown`. A voter's pod that is replaced loses the file.

**Tests.** `crash_of_the_only_daemon_fires_an_alert_unlike_its_stop` and the last case of `alerts-test.yml` fail without the fixes.
