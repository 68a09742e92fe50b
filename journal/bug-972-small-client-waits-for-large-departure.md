# 972: a client in one group was refused its name during another client's departure

**Found by** an independent test of the fix of 881 (a model), with the script `small_client_waits_for_large_departure`. It was a regression of faa792a.

**Symptom, cause, fix and test.** They are in the entry of [881](bug-881-reused-name-precedes-departures.md).
