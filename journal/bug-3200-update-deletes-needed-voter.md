# 3200: an update of the chart deleted a voter that the quorum needed

**Found by** the independent review of the assumptions about outside systems (a model).

**Symptom.** With 2 of 5 voters failed, `helm upgrade` deleted a third. The generation ended, and a listener on a healthy node got `history_unavailable`.

**Cause.** The controller of a `Parallel` StatefulSet deletes the highest outdated pod once the pods above it are ready. It ignores the pods below, and for the first deletion it examines none.

**Fix.** Two parts use that rule.

- A voter is ready only while a majority would remain without any one host (`/healthz?spare_host`). The pods that were already replaced thus pause the update for a failure among the others. It is a query, so that an earlier image ignores it instead of answering 404.
- If a voter is unready at `helm upgrade`, the chart adds one pod, the guard, which runs as a non-voter. It has the highest ordinal, so the first voter waits for its readiness. A renderer without `lookup` always adds it. The chart adds none if the last voter's daemon has not become active, so that an upgrade can [repair it](bug-4322-guard-blocks-repair.md).

| Rejected | Problem |
| --- | --- |
| `rollingUpdate.maxUnavailable` | It needs a feature gate |
| `OrderedReady` | The field is immutable, so no installed release could upgrade |
| A hook, or `fail` in the template | It misses a failure during the update, and refuses the upgrade that would repair the voters |
| A `partition` that holds the update | It needs a second upgrade, and `rollout status` reports success meanwhile, which is dangerous in a key rotation |
| A `preStop` hook that waits | The grace period ends it, and it delays `helm uninstall` |
| A permanent guard | It would also cover `helm rollback` and `kubectl rollout restart`, but costs every release another voter's resources |

**Cost.** Without a spare, all voters are unready although the cluster works, and `helm install --wait` needs 4 of 5.

**Open.** The first deletion of `helm rollback` and `kubectl rollout restart` has no guard. In the upgrade from 0.3.0, the pods of a node that has just failed count as ready until Kubernetes notices, and the healthy ones do not report it yet. A failure during a voter's replacement can still end the quorum.

**Tests.** `check_update_deletes_no_voter_that_the_quorum_needs` fails without either part. On 1.29.4, a release with the chart and the executable of 0.3.0 was upgraded while two voters were disconnected, and then raised to protocol version 9, in one generation.
