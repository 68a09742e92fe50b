# 630: a host that was down refused the current file

**Found by** an independent test of the operator's tools (a model), with the script `returning_host_refuses_current_file`.

**Symptom.** A host returned with old files after an addition of two hosts, and a change of a timeout or the key. It refused every reload of the current file, and called its own old list the cluster's.

**Cause.** A reload may change only one name of "the cluster's list". Until the daemon sees a quorum, that is just its first file. It learned of another list only from an `other_cluster` refusal.

**Fix.** A process that has never seen a quorum accepts any list, as its restart would.

**A second case.** A host that returned with the higher `suspicion_timeout_ms` of a finished decrease was admitted, and refused the current file until it restarted. Its own proposal counts as a value that the cluster may adopt at any moment. Dropping that term would be wrong if all other daemons reload the higher value at the same time.
The reload now first proposes the cluster's own timeouts. Once that is ordered, the cluster has either adopted the higher value, and the file is refused, or never will. A refusal restores the previous proposal.

**Cost.** Such a reload takes one further poll of 50 ms.

**Tests.** `host_changes::daemon_that_has_never_seen_a_quorum_accepts_any_list` and `daemon_accepts_the_clusters_timeout_only_if_its_own_raise_was_not_adopted` in the simulator. The process test `reloads::daemon_that_returns_with_a_higher_timeout_accepts_the_current_file` was the expected failure.
