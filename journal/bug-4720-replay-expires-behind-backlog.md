# 4720: a replay was evicted while the reader received its backlog

**Found by** an independent test of the clients (a model), with real daemons.

**Symptom.** A resuming reader needed 90 s for its backlog, and 4 MB were sent during a restart of its daemon. It got `slow_reader` and `expired`. It is a remainder of [4020](bug-4020-backlog-delays-reconnection.md).

**Cause.** No library read the new connection while its read-ahead queue had events, so the daemon saw a paused reader.

**Fix.** Until the `Progress` that ends the replay, each check for a hangup moves the available events into that queue, up to half of its limit. The daemon thus sees the reader's own rate once the queue is full.
The other half remains for the end of this connection. It continues after the earlier connection's events are received, or else a queue full of replayed events would hide the reader's progress again.

**Cost and limits.** Up to one more receive limit of memory during such a replay, plus 2.5 MiB on a socket. A backlog above that size delays the read-ahead until the reader has received the excess.

This fix caused [4970](bug-4970-read-ahead-evicts-fast-reader.md) and [4973](bug-4973-read-ahead-blocks-event-loop.md), which changed when the libraries read ahead.

**Wrong guess.** The first test waited for the reader's join view, which was assumed to follow the replay. It passed without the fix in four libraries.

**Tests.** `test_replay_is_read_while_the_reader_receives_its_backlog` and `test_restart_during_a_replay_behind_a_backlog_loses_nothing` run in every library.
