# 1180: `wait` succeeded at its timeout before a host counted for quorum

**Found by** a review of the operator's tools (a model).

**Symptom.** With `suspicion_timeout_ms = 5000` and one host down, `wait --timeout 300ms` succeeded right after a restart. The next stop could then stall all sends. The default timeout is also shorter than that host's wait.

**Cause.** The command slept for the lower of the voter wait and its remaining time, and exited with 0 without another query.

**Fix.** The voter wait is one of the polled conditions, so the other conditions must also hold at its end.

**Cost.** A `wait` with a short timeout now fails right after an admission. The changelog has the upgrade step.

**Test.** `host_changes::wait_fails_if_its_timeout_ends_before_a_restarted_daemon_counts_for_quorum`, which fails without the fix.
