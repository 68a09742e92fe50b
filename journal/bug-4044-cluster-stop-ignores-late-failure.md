# 4044: `stop --cluster` ignored a failure after its notice

**Found by** an independent test of the operator's tools (a model).

**Symptom.** A daemon crashed while its client still read a backlog of 6 MB. That client lacked 4,200 flushed safe messages, and the command exited with 0.

**Cause.** The command learned of failures from views, which end at the barrier. The generation also ended once every daemon had the barrier, so nobody watched a daemon that still served a backlog. The command even took the crash of its own daemon for an exit.

**Fix.** In a stop of the cluster, the leader ends the generation only once every daemon is closed or removed. That is its own decision, so it needs no protocol version.
The command's daemon records the failures, and answers the query `stop_outcome` once it has stopped. It delays its exit for that query by up to 5 s. The command fails unless that daemon has seen the end of the generation.

**Rejected on paper.** Polling the status: the daemon can exit between the last removal and the next poll. A query that stays open would need an exemption from the timeout of queries.

**Cost.** A stalled client without a backlog file now delays the exit of all daemons in `stop --cluster`, and not only of its own, by up to 60 s. So no restarted host meets a daemon of the previous cluster.

**Open.** If that client has not read its backlog after 60 s, it gets `slow_reader` and its daemon logs that, but the command exits with 0.

**Tests.** `cluster_stop_waits_for_the_backlog_of_another_daemon` and `cluster_stop_fails_if_a_daemon_crashes_with_a_backlog` fail without the fix.
