# 4521: joins behind one client's safe message delayed other clients

**Found by** an independent test of the core (a model), with real daemons. The window of joins for [bug 3302](bug-3302-restart-of-many-clients.md) had caused it.

**Symptom.** While a leaf was paused, one client sent a safe message and joined 60 groups. A new client's join and agreed message then waited for that release: 138 ms instead of 4.

**Cause.** The sequencer holds a connection's requests behind its safe message, and those joins filled the daemon's shared window. On 400 hosts, two would.

**Fix.** A change behind an unordered safe message of its connection does not count for that window. The windows of the groups still limit it.

**Test.** `joins_behind_a_safe_message_delay_no_other_client` fails without the fix.
