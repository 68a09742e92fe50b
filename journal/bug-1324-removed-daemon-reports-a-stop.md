# 1324: a removed daemon gave `daemon_stopped`

**Found by** an independent test of the operator's tools (a model), with the script `removed_daemon_reports_complete_stop`.

**Symptom.** A leaf was cut off and removed, and got SIGTERM before it learned that. Its client had none of 16,000 flushed messages, and got `daemon_stopped`.

**Cause.** Only unconfirmed requests distinguished a failed stop from a complete one. The message that states a removal has no cause.

**Fix.** A removal before the daemon's first request for it gives `daemon_removed`. The exit status stays 0 unless requests were discarded.

**Limit.** A daemon that never learns of its removal, or fails after that request, still gives `daemon_stopped` after a gap-free prefix.
The notice's promise holds, because every accepted request has a position. Without contact, the daemon cannot distinguish this from the end of its cluster, and any other notice would cost that case's clients their backlog files.

A request that only [ends the connections](bug-1320-slow-reader-fails-restart.md) counts as such a request too. On real daemons, a leaf that was cut off before either kind, and paused until its removal, gave `daemon_stopped`.
That is unchanged: both are sent at the same stage, and the sequencer grants the first kind as a removal once the quorum no longer needs the daemon. Not counting it would report such a stop as a failure.

**Test.** `graceful_stop::removed_daemon_without_requests_does_not_report_a_complete_stop`.

**Resolution.** In the [one stop procedure](graceful-stop.md), only the barrier gives `daemon_stopped`, and every notice passes a backlog file. The former expected failures are
`graceful_stop::daemon_that_never_learns_of_its_removal_does_not_give_daemon_stopped` and `daemon_that_fails_before_its_barrier_does_not_give_daemon_stopped`.
