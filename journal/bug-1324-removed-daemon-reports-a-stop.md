# 1324: a removed daemon gave `daemon_stopped`

**Found by** an independent test of the operator's tools (a model), with the script `removed_daemon_reports_complete_stop`.

**Symptom.** A leaf was cut off and removed, and got SIGTERM before it learned that. Its client had none of 16,000 flushed messages, and got `daemon_stopped`.

**Cause.** Only unconfirmed requests distinguished a failed stop from a complete one. The message that states a removal has no cause.

**Fix.** A removal before the daemon's first request for it gives `daemon_removed`. The exit status stays 0 unless requests were discarded.

**Limit.** A daemon that never learns of its removal, or fails after that request, still gives `daemon_stopped` after a gap-free prefix.

**Test.** `graceful_stop::removed_daemon_without_requests_does_not_report_a_complete_stop`.
