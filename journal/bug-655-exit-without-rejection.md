# 655: an exiting daemon closed new connections without REJECT

**Found by** an independent test (a model) as a lead, and confirmed by a unit test on bf408e7.

**Symptom.** A client that connected just before the exit read the end of the stream, as after a crash, instead of REJECT with `stopping`.

**Cause.** The exit waited only for the notices of sessions. It closed the accept backlog, incomplete handshakes and unanswered queries.

**Fix.** The daemon removes its socket file, shuts the listener down so that the backlog cannot grow, and rejects all of these.

**Cost.** None.

**Test.** `exit_rejects_incomplete_handshakes_and_the_accept_backlog`.
It fails with the fix disabled.
