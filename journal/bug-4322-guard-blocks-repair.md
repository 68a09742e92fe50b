# 4322: with 3 voters, the chart's guard blocked the upgrade that repairs a defective update

**Found by** an independent test of upgrades (a model). The [fix of 3200](bug-3200-update-deletes-needed-voter.md) had caused it.

**Symptom.** An update with `mtu = 1300` left the last of 3 voters running but refused. The `helm upgrade` that reverted it added the guard, which needs all 3 voters, so the defective one was never replaced.

**Cause.** The chart omitted the guard only while the last voter's container was `waiting`. That missed a refused daemon, a crash loop in its other states, and a pod that cannot be scheduled.

**Fix.** A voter's startup probe is now that of a non-voter, so Kubernetes reports its container as `started` once the daemon has been active. The chart omits the guard unless that is so.

| Rejected | Problem |
| --- | --- |
| No guard if the last voter is unready, or alone has the new revision | A healthy voter that the quorum needs looks the same |
| No guard if another voter is ready | The pods of a node that has just failed count as ready |

**Cost.** The liveness probe begins only once a voter has been active, so a process that hangs during its start is not restarted after 120 s.

**Open.** The guard is still added for a last voter that has been active and then fails without an exit, or whose pod is from the chart of 0.3.0. Deleting that pod replaces it.

**Tests.** `check_guard_blocks_no_repair_of_the_last_voter` sets five states of the pod, and `check_non_voters_stay_ready_without_a_quorum` checks the probe. No real kubelet has reported `started`.
