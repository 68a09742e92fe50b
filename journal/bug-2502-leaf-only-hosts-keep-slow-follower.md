# 2502: `leaf_only` hosts prevent the demotion of a slow follower

**Found by** an independent test of the core (a model), with real daemons.

**Symptom.** 4 of 24 hosts were `leaf_only`. A follower with a CPU quota or 30% loss kept its role, and the median latency of safe messages stayed at 24 to 38 ms instead of 2.

**Cause.** `count_spare_replicas` derives its target from `voter_count`, so a `leaf_only` host looks like a replica that was already demoted, and none is spare. `count_hosts` likewise counts such hosts toward the 20 from which a cluster has followers.

**Fix.** The least number of replicas, which the [demotion budget](demotion-budget.md) keeps, now derives from the voters that are not `leaf_only`. `count_hosts` is unchanged: with such hosts, the others have more leaves to serve, and need followers no less.

**A failed attempt** counted the daemons that can become replicas. That also omits the stopping ones, so the last holder was demoted during a stop of all others.

**Test.** `demotion_budget::lossy_follower_is_demoted_beside_leaf_only_hosts` fails without the fix.
