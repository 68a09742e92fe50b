# 1400: a replacement started under the retired host's name

**Found by** an independent test of the fix of [1129](bug-1129-slow-name-delays-a-restart.md) (a model), with the script `slow_lookup_selects_retired_name`.

**Symptom.** A host replaced another at its address, and its own lookup took 1.5 s. It ran as a non-voter, so one crash of three hosts gave `no_quorum`. It was a regression of f85366f8.

**Cause.** The rule that selects the only local address needs every lookup, and the early load lacked one.

**Fix.** A start is early only if `name`, `address` or the machine's host name identifies the daemon.

**Cost.** Any other start still waits 15 s for a slow name, as in 1129.

**Test.** The second case of `start_beside_a_running_cluster_does_not_wait_for_a_slow_lookup`.
