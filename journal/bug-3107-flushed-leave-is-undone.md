# 3107: a crash undoes an ordered leave (open)

**Found by** the independent test of the manual as a new user (a model).

**Symptom.** A resuming client gets the messages of a group from after its flushed leave, and the other members see it join and leave again.

**Cause.** A leave counts as unanswered until its view is received. If the connection's end discards that view, the next SUBSCRIBE includes the group, and the leave is repeated after the replay.

**Not attempted yet.** The cluster has to remember the leave's position, and to end that group's replay there.

**Test.** `test_ordered_leave_survives_a_crash_that_discards_its_view` is an expected failure. It is not strict in Java and TypeScript: the view reached Java's enlarged socket in 1 of 40 runs.
