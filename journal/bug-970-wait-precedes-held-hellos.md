# 970: a restarted daemon rejected every client while `wait` succeeded

**Found by** an independent test of the fix of 881 (a model), with the script `wait_precedes_held_hellos`. It was a regression of faa792a.

**Symptom, cause, fix and test.** They are in the entry of [881](bug-881-reused-name-precedes-departures.md).
