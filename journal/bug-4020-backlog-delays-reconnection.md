# 4020: a reader's backlog delays its reconnection until its cursor has expired (open)

**Found by** an independent test of the clients (a model), with real daemons.

**Symptom.** A resuming Python reader needed 90 s for a burst of 900 small messages. Its daemon restarted in 1 s meanwhile. The reader then got `expired`, and lacked the 10 messages of that second.

**Cause.** A receive connects again only after the application has taken the last event of the ended connection. By reading, every library does that.

**Proposed fix,** not attempted. Let a receive notice the end about once a second, read the remaining events ahead, and reconnect. The replay must then be read ahead too.

**Test.** `tests/open_bugs/bug_4020_backlog_delays_reconnection.py` is an expected failure.
