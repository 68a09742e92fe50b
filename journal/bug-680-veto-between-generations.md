# 680: retired hosts founded a cluster while the current one had no generation

**Found by** an independent test of the fixes of founding (a model). It was a regression of 689d8fd.

**Symptom.** Retired hosts with an old list had been refused. Once the current hosts had lost their quorum and were searching, they founded a second cluster, and no client was told.

**Cause.** The fix of [405](bug-405-one-host-vetoes-cold-start.md) let no searching host veto.

**Fix.** A searching daemon still vetoes another list if the last quorum that it has seen used its own. It must be the last one: a running host that has missed a change has also seen its list in use, and would block the next cold start.

**Cost.** A host that was cut off before a change of `hosts`, and has run ever since, vetoes a cold start with the new list until it is reloaded or restarted.

**Tests.** `founding::retired_hosts_found_no_cluster_while_the_current_one_has_no_quorum` and `running_host_that_has_missed_a_change_does_not_block_a_cold_start`.
