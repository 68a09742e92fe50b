# 4020: a reader's backlog delays its reconnection until its cursor has expired

**Found by** an independent test of the clients (a model), with real daemons.

**Symptom.** A resuming Python reader needed 90 s for a burst of 900 small messages. Its daemon restarted in 1 s meanwhile. The reader then got `expired`, and lacked the 10 messages of that second.

**Cause.** A receive connected again only after the application had taken the last event of the ended connection, in every library.

**Fix.** Twice a second, a receive checks the socket for a hangup. If two checks in a row find one, it reads the remaining events ahead, as a request does, and advances the reconnection without waiting. The second check keeps a reader without a backlog on the ordinary path.

**Cost and limits.** Each receive of a resuming connection reads the clock. Only receives advance the reconnection, and it takes up to five of them. The new connection holds about 2 MiB of its replay for a reader that is still busy, and the rest can expire. A paused daemon causes no hangup.

**Test.** `test_slow_reader_rejoins_before_it_has_received_its_backlog` runs in every library.
