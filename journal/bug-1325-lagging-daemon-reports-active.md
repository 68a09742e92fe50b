# 1325: a daemon that was suspended as lagging reported `active` (partly open)

**Found by** an independent test of the operator's tools (a model), with the script `suspended_daemon_reports_active`.

**Symptom.** `/healthz` was 200 and `wait` succeeded on that daemon for up to 38 s.

**Cause.** The state followed the item that suspends the daemon, which waited behind its backlog.

**Fix.** The state also follows the flag in the upstream's headers. So does its own entry in the lists and counts of its `status` and metrics.

**What remains.** The other daemons' states are those of its own position. Current ones would need a copy of them outside the stream.

**Test.** `slow_catch_up::leaf_reports_a_suspension_that_waits_behind_its_backlog`. Two drafts, with a slow CPU and a slow uplink, caused no suspension.
`lagging_leaf_reports_the_current_count_of_active_daemons` is the expected failure.
