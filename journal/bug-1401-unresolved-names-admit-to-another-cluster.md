# 1401: a daemon with unresolved names joined another cluster (partly open)

**Found by** an independent test of the fix of [1129](bug-1129-slow-name-delays-a-restart.md) (a model), with the script `early_start_joins_other_cluster`.

**Symptom.** Two clusters with one key shared two of five hosts. One of those started without the other three addresses, and joined the wrong cluster, which got its messages.

**Cause.** A probe omitted unresolved hosts, so two entries of two were a majority. That had needed failed lookups, and since f85366f8 slow ones sufficed.

**Fix.** A probe includes their names. A cluster that lacks half of all names refuses the daemon.

**Limit.** Clusters with one key and the same names are still compared by the resolved addresses alone. Counting an unresolved entry as different would keep a daemon out of its own cluster while half of the names do not resolve.

**Test.** `unresolved_names_that_the_cluster_lacks_count_against_the_applicant`. The limit's expected failure is `cluster_identity::daemon_with_unresolved_addresses_does_not_join_a_cluster_with_the_same_names`.
