# 840: a cluster stayed down for 52 s after a change from `ring_size = "all"`

**Found by** independent tests of the operator's tools and of the core (models), with the scripts `ring_size_change_waits_for_lease` and `ring_size_change_outage` (as bug 800). It was a regression of ca14eac, the fix of [110](bug-110-restart-with-lower-timeout.md).

**Symptom.** Five hosts stopped, changed `ring_size` to 9, and stayed `searching` for 524 suspicion timeouts.

**Cause.** The stored lease of a flat ring assumed 4,096 hosts. The same value served as the new process's own wait, so a restart into a flat ring with a lower timeout did not wait at all.

**Fix.** The limit derives from the longest of the daemon's two lists and the cluster's list. It assumes at least 9 hosts, so that no change of a list causes a wait with the default `ring_size`.

**Cost.** A longer list that the daemon learns from the cluster is stored only at the next periodic check, which can understate the lease by one timeout for every 8 further hosts until then.

**Tests.** `timeout_changes::lease_limit_of_a_flat_ring_depends_on_the_host_count` and `lease_limit_covers_the_longer_host_list_of_the_generation`.
