# 2502: `leaf_only` hosts prevent the demotion of a slow follower (open)

**Found by** an independent test of the core (a model), with real daemons.

**Symptom.** 4 of 24 hosts were `leaf_only`. A follower with a CPU quota or 30% loss kept its role, and the median latency of safe messages stayed at 24 to 38 ms instead of 2.

**Cause.** `count_spare_replicas` derives its target from `voter_count`, so a `leaf_only` host looks like a replica that was already demoted, and none is spare. `count_hosts` likewise counts such hosts toward the 20 from which a cluster has followers.

**Proposed fix,** not attempted. Count only the active daemons that can be replicas.

**Test.** `tests/open_bugs/bug_2502_leaf_only_hosts_keep_slow_follower.py` is an expected failure.
