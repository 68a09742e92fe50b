# 847: short pauses during a decrease stopped the cluster for the old lease

**Found by** an independent test of the operator's tools (a model), with the script `short_pauses_during_decrease`.

**Symptom.** `suspicion_timeout_ms` had been lowered from 1,000 to 100, and the files still had `previous_suspicion_timeout_ms`. After pauses of two pairs of leaves, nothing was ordered for 11 s, and the second pair's clients got `daemon_removed`.

**Causes.** A resumed daemon waited for a lease of the previous value. The detector of [409](bug-409-large-datagrams-lost.md) then took that wait for lost datagrams, which was a regression.

**Fix.** The sequencer forgets a daemon's previous value once the decrease is complete, or a later proposal of that daemon is ordered. Either shows that no longer lease remains. The detector waits for at least two leases.

**Cost.** If two leases exceed `removal_timeout`, a daemon whose full datagrams are lost gives its notice after that longer time. A restarted daemon still waits for the previous lease.

**Tests.** `timeout_changes::resumed_daemons_do_not_wait_for_the_lease_of_a_completed_decrease` and `resumed_daemon_keeps_its_clients_while_restarted_ones_wait_for_the_previous_lease`. Both fail without the fix.
