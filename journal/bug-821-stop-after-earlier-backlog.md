# 821: a stop discarded the backlog of a reading client that had had an earlier one

**Found by** an independent test of client connections (a model), on c696bf0.

**Symptom.** A Python client that received 20 KB/s got about 485 of 800 flushed messages, and then `daemon_stopped`. It had drained another burst over 10 s earlier.

**Cause.** The fix of [715](bug-715-stop-after-burst-discards-backlog.md) counted the 10 s from the session's end only if the client had never read from a blocked output. An old read put the deadline in the past.
Its test used only new connections.

**Fix.** The 10 s start at the later of the two times, for every notice and both transports.

**Test.** `stop_waits_for_the_first_read_of_a_backlog` now also runs with an earlier backlog, and fails without the fix.
The reproducer held in two runs of two.
