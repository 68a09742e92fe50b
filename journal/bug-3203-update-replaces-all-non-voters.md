# 3203, 3204, 3209: the pace of the chart's updates

**Found by** the independent review of the assumptions about outside systems (a model).

| Bug | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| 3203 | 7 s without a quorum replaced all outdated non-voters at once | A DaemonSet replaces unready pods outside `maxUnavailable`, and every readiness depended on the quorum | `/healthz` is the non-voters' startup probe, without a limit, and they have no readiness probe | `check_non_voters_stay_ready_without_a_quorum` |
| 3204 | On 1.33, all voters were replaced within 8 s | Before 1.34, a `Parallel` update ignores `minReadySeconds` | For those versions, it is also the readiness probe's `initialDelaySeconds` | `check_rendering_without_a_cluster` |
| 3209 | One failed node stops the update of the non-voters | It counts against `maxUnavailable` | Only a workaround: `nonVoters.maxUnavailable`. A higher default would stop several followers at once | None |

**Cost.** The liveness probe of a non-voter begins only once it has been active, so one that hangs earlier is not restarted. Before 1.34, the voters of a new release are ready 30 s later. The pods of 0.3.0 keep their probes until they are replaced.
