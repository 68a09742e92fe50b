# 701: a restart of all ring members ended the generation beside `leaf_only` hosts

**Found by** an independent test of the core (a model), with `stop_of_all_eligible_hosts`.

**Symptom.** Of 9 hosts, the 3 that are not `leaf_only` got SIGTERM. They exited together after 10 s, and all other clients got `no_quorum`.

**Cause.** Without a candidate the leader released no member, so all reached the same deadline.

**Fix.** In a stop of a minority, it releases half of the members at a time, as for bug 108. The last one waits `removal_timeout` for a restarted daemon to replace it.

**Cost.** The ring has one member until then.

**Test.** `ring_handover::members_restart_together_while_all_other_hosts_are_leaf_only`, which fails without the fix.

**Script runs.** It held in 1 of 1.
