# 1325: a daemon that was suspended as lagging reported `active`

**Found by** an independent test of the operator's tools (a model), with the script `suspended_daemon_reports_active`.

**Symptom.** `/healthz` was 200 and `wait` succeeded on that daemon for up to 38 s.

**Cause.** The state followed the item that suspends the daemon, which waited behind its backlog.

**Fix.** The state also follows the flag in the upstream's headers. So does its own entry in the lists and counts of its `status` and metrics.

**Second fix.** The other daemons' states were still those of its own position: 12 s after a crash, a leaf listed that daemon as active. A daemon that is suspended or has no working upstream now reports none, and omits their metrics.

| Option | Result |
| --- | --- |
| A copy of the states outside the stream | It would compete with the backlog on a link that is already full |
| `null` in the counts | The command of 0.2.0 could not decode the reply. They are 0, beside `is_outdated` |
| Unknown unless the daemon is `active` | A working ring without a quorum knows exactly which hosts are absent, and the operator needs that most then |

**Test.** `slow_catch_up::leaf_reports_a_suspension_that_waits_behind_its_backlog`. Two drafts, with a slow CPU and a slow uplink, caused no suspension.
`lagging_leaf_reports_no_states_until_they_are_current` and `daemon_without_contact_reports_the_other_states_as_unknown` cover the second fix.
