# 4540: `Deposed` waited behind the read-ahead queue

**Found by** an independent test of the libraries (a model), with real daemons.

**Symptom.** A resuming leader with a lease of 2 s had 200 unreceived messages when its daemon crashed. It got `Deposed` after 10 s, in every library. Its fencing token was correct.

**Cause.** Since the fix of [4020](bug-4020-backlog-delays-reconnection.md), a receive moves the events of an ended connection into the read-ahead queue. The term ended only after the last of them, so `Deposed` came last. A send's read-ahead had the same effect.

**Fix.** The terms end at the first check that finds a hangup, and before any event of an ended connection is read ahead.

**Limits.** That check runs twice a second, so a leader with a backlog can still receive messages for half a second after the crash. Without `resume` there is no check, and `Deposed` overtakes a backlog at the term's expiry.

**Test.** `test_deposed_precedes_the_backlog_of_an_ended_connection` runs in every library, with a receive and with a send as the first call.
