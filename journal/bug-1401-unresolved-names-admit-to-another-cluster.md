# 1401: a daemon with unresolved names joined another cluster

**Found by** an independent test of the fix of [1129](bug-1129-slow-name-delays-a-restart.md) (a model), with the script `early_start_joins_other_cluster`.

**Symptom.** Two clusters with one key shared two of five hosts. One of those started without the other three addresses, and joined the wrong cluster, which got its messages.

**Cause.** A probe omitted unresolved hosts, so two entries of two were a majority. That had needed failed lookups, and since f85366f8 slow ones sufficed.

**First fix.** A probe includes their names, and a cluster that lacks half of all names refuses the daemon. Clusters with one key and the same names were still compared by the resolved addresses alone.

**Fix.** A majority of all entries must match. The result is unknown while the unresolved entries could complete that majority. The sample of a long list had preferred resolved entries, so 31 of 400 would have passed as all. It now has their true share, rounded down, and the receiver asks for the whole list unless the sample suffices.

**Cost.** A daemon stays out of its own cluster while half of the names do not resolve. That was the reason for the first, weaker fix. But a wait is only a delay, and the wrong cluster loses messages silently.

**Tests.** `majority_of_all_entries_must_be_resolved`, and `cluster_identity::daemon_with_unresolved_addresses_does_not_join_a_cluster_with_the_same_names`, which was the expected failure.
