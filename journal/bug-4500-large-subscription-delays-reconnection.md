# 4500: a large SUBSCRIBE stayed incomplete until the end of the backlog

**Found by** an independent test of the libraries (a model), with real daemons.

**Symptom.** A slow resuming reader in Python or Go, with 12,000 or more groups, got `expired` after a restart of its daemon of 1 s.

**Cause.** The early reconnection of [4020](bug-4020-backlog-delays-reconnection.md) wrote the SUBSCRIBE once, without waiting, and the socket took about 210 KB of it. A receive from the read-ahead queue did not write the rest.

**Fix.** Each such receive continues the write, so each further socket buffer takes one receive.

**Test.** The case `large_subscription` of `test_slow_reader_rejoins_before_it_has_received_its_backlog` runs in every library.
