# 1020: `wait` succeeded before the added hosts counted for quorum

**Found by** an independent test of the operator's tools (a model), with the script `wait_precedes_new_quorum`.

**Symptom.** With `suspicion_timeout_ms = 1000`, three of seven hosts were replaced while a fourth was down. `wait` succeeded, and the cluster then ordered nothing for 12 s. The stop of a retired host in that time discarded accepted sends.

**Cause.** `voter_wait_ms` covered only the queried daemon's own admission. The adoption of a list starts the same wait for each added host.

**Fix.** Every daemon estimates that wait from the adoption too.

**Cost.** `wait` takes up to one lease longer after an addition.

**Limit.** `wait` still succeeds if its `--timeout` ends during that lease, as its manual says.

**Test.** `host_changes::voter_wait_of_a_remaining_host_lasts_until_the_added_hosts_count_for_quorum` in the simulator, which fails without the fix.
