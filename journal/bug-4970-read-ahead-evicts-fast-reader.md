# 4970: the read-ahead of a replay got a fast reader evicted

**Found by** an independent test of the libraries (a model), with real daemons.

**Symptom.** A resuming reader at 1.25 times its group's rate had a backlog at its daemon's crash. Its next connection ended with `slow_reader` in every library. After a late eviction it also got `expired`.

**Cause.** The fix of [4720](bug-4720-replay-expires-behind-backlog.md) read the whole replay, and then nothing until its queue was empty. The daemon applied the receive limit to the live events meanwhile.

**Fix.** A connection with a replay refills the queue until that is empty, also with live events. Each receive does so, because two reads of a socket's buffer per second would limit the rate.

**Limit.** A candidate still stops at the end of the replay, and can be evicted in this way. Otherwise `Elected` and `Deposed` would wait behind the queue.

**Test.** `test_live_events_are_read_while_the_reader_receives_its_backlog` runs in every library.
