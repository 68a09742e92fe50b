# 4044: `stop --cluster` ignored a failure after its notice

**Found by** an independent test of the operator's tools (a model).

**Symptom.** A daemon crashed while its client still read a backlog of 6 MB. That client lacked 4,200 flushed safe messages, and the command exited with 0.

**Cause.** The command learned of failures from views, which end at the barrier. The generation also ended once every daemon had the barrier, so nobody watched a daemon that still served a backlog. The command even took the crash of its own daemon for an exit.

**Fix.** In a stop of the cluster, the leader ends the generation only once every daemon is closed or removed. That is its own decision, so it needs no protocol version.
The command's daemon records the failures, and answers the query `stop_outcome` once it has stopped. It delays its exit for that query by up to 5 s. The command fails unless that daemon has seen the end of the generation.

**Rejected on paper.** Polling the status: the daemon can exit between the last removal and the next poll. A query that stays open would need an exemption from the timeout of queries.

**Cost.** A stalled client without a backlog file now delays the exit of all daemons in `stop --cluster`, and not only of its own, by up to 60 s. So no restarted host meets a daemon of the previous cluster.

**A stalled client.** If that client has not read its backlog after 60 s, it gets `slow_reader`, and the command still exited with 0. The views had ended, so the report of an [abandoned replay](abandoned-replays.md) was not possible.
A daemon whose stop has discarded any client's events now reports the phase `ClosedWithLoss`. The sequencer stores `Closed`, and emits an event, which precedes the end of the generation in the command's daemon. That needs protocol version 9. At version 8, the command only learns of its own daemon's clients.
Exiting without the last report would work there too, but the others would wait for `removal_timeout`, and could lose their ring.

**Tests.** `cluster_stop_waits_for_the_backlog_of_another_daemon`, `cluster_stop_fails_if_a_daemon_crashes_with_a_backlog` and `cluster_stop_fails_if_a_stalled_client_loses_its_backlog` fail without the fix.
`tests/open_bugs/bug_4044_version_8_stop_misses_stalled_client.py` is the expected failure at version 8.
