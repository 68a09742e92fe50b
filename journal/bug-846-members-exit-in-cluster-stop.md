# 846: unreplaced ring members exited in the middle of a cluster stop

**Found by** an independent test of the operator's tools (a model), on c696bf0, with the script `cluster_stop_loses_sends`. A test of the core (a model) found it too, as bug 803.

**Symptom.** With signals 0.5 to 1.5 s apart, the last hosts discarded accepted sends, and their clients got `no_quorum`.

**Cause.** A member that had asked for its removal waited for a successor only while the stop was that of a minority. With the next signal its deadline fell to 2 s after its request, which had passed.

**Fix.** Such a member returns to the rule of all other stopping daemons: it stays until all have drained and no further one has begun to stop for 2 s.

**Cost.** None outside a stop.

**Test.** `ring_handover::unreplaced_members_order_until_the_last_daemon_of_a_cluster_stop_has_drained` fails without the fix. The script held in 3 of 3 runs, and in 1 of 1 with a large group table.
