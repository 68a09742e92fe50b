# 404: clients missed messages in a cluster stop

**Found by** independent tests of the clients' records and of the operator's tools (models), with `cluster_stop_gaps` and `cluster_stop_misses_messages`.

**Symptom.** With signals inside the documented gap, clients got `daemon_stopped` before the last messages.

**Cause.** A daemon waited exactly the documented gap, which left no time for ordering the next daemon's report.

**Fix.** 5b3f724: it waits 300 ms, three times that gap.

**Cost.** Each stop takes 200 ms longer.

**Test.** `ring_handover::no_daemon_leaves_a_cluster_stop_while_a_later_report_is_delayed`. It was not run against the code without the fix.

**Script runs.** Both held in 3 of 3 on ccc3240.
