# 4480, 4481, 4482, 4483: a client that waits at its receive window gets `slow_reader` (open)

**Found by** an independent test of the [receive window](receive-window.md) (a model), with the Python library on the socket transport.

| Bug | Trigger | At 19671fec |
| --- | --- | --- |
| 4480 | A client replays 14 MB, sends 40 MB to that group, and receives after each `ReceiveBufferFull`. It gets `slow_reader` and never that error | It keeps its connection |
| 4481 | A worker replays 40 MB at 5 MB/s, while its group has 2 MB/s, and calls `flush` once. It gets `slow_reader` about 3 s later | The same, after `ReceiveBufferFull`. With 60 MB at 12 MB/s and a group of 3 MB/s, it keeps its connection, which it now loses |
| 4482 | A worker with a receive limit of 512 KiB flushes after a replayed message of 1 MB, as in [4260](bug-4260-flush-in-replay-evicts-reader-of-large-messages.md) | `flush` fails with `ReceiveBufferFull` |
| 4483 | Three members send to their group, and receive only after `ReceiveBufferFull`. All get `slow_reader`. This is a stated cost of the window | They keep their connections |

**Cause.** Not traced.

**Tests.** `tests/open_bugs/` has expected failures for 4480, 4481 and 4482. 4483 has none.
