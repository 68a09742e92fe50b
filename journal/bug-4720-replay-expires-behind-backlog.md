# 4720: a replay was evicted while the reader received its backlog (open)

**Found by** an independent test of the clients (a model), with real daemons.

**Symptom.** A resuming reader needed 90 s for its backlog, and 4 MB were sent during a restart of its daemon. It got `slow_reader` and `expired`. It is a remainder of [4020](bug-4020-backlog-delays-reconnection.md).

**Cause.** No library read the new connection while its read-ahead queue had events, so the daemon saw a paused reader.

**A fix that was [undone](bug-4970-read-ahead-regressions.md).** Until the `Progress` that ends the replay, each check for a hangup moves the available events into that queue, up to half of its limit. The daemon thus sees the reader's own rate once the queue is full.
The other half remains for the end of this connection. It continues after the earlier connection's events are received, or else a queue full of replayed events would hide the reader's progress again.

**Test.** `test_replay_is_read_while_the_reader_receives_its_backlog` is the expected failure, in every library.
