# 3107: a crash undoes an ordered leave

**Found by** the independent test of the manual as a new user (a model).

**Symptom.** A resuming client got the messages of a group from after its flushed leave, and the other members saw it join and leave again.

**Cause.** A leave counts as unanswered until its view is received. If the connection's end discarded that view, the next SUBSCRIBE included the group, and the leave was repeated after the replay.

**Fix.** The cluster [remembers the position of each leave](ordered-leaves.md), and the replay of that target ends there.

Reading the libraries showed a second path to the same symptom. Without a connection, `flush` returned at once if the client had no group left, although the leave of its last group was not ordered. It now waits for that.

**Tests.** `clients/conformance/test_resumed_leaves.py` runs in every library. `history/leaves.rs` of the simulator covers another daemon, a subscription of three records, version 8 and the raise. The rule `UndoneLeave` now fails a run.
At version 8 the bug remains, and `tests/open_bugs/bug_3107_version_8_undoes_leave.py` is its expected failure.
