# 313: one listener kept the dispatch table down

**Found by** an independent test of reconnection and elections (a model), on 1f108d6, with the script `table_listener_blocks_recovery`.

**Symptom.** No replica synchronized after a restart while `ordercast listen dispatch/table` ran.

**Cause.** The recovery waited for a request from every member of the group.

**Fix** (ebafc39). Replicas also join `dispatch/table/replicas`, and only its members count.

**Test.** `test_listener_does_not_count_as_a_replica` fails in both languages without the fix. The script holds in 3 of 3 runs.
