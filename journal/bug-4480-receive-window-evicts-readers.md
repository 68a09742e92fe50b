# 4480, 4481, 4482: a client that waits at its receive window gets `slow_reader`

**Found by** an independent test of the [receive window](receive-window.md) (a model), with the Python library on the socket transport.

| Bug | Trigger | At 19671fec |
| --- | --- | --- |
| 4480 | A client replays 14 MB, sends 40 MB to that group, and receives after each `ReceiveBufferFull`. It gets `slow_reader` and never that error | It keeps its connection |
| 4481 | A worker replays 40 MB at 5 MB/s, while its group has 2 MB/s, and calls `flush` once. It gets `slow_reader` about 3 s later | The same, after `ReceiveBufferFull`. With 60 MB at 12 MB/s and a group of 3 MB/s, it keeps its connection, which it now loses |
| 4482 | A worker with a receive limit of 512 KiB flushes after a replayed message of 1 MB, as in [4260](bug-4260-flush-in-replay-evicts-reader-of-large-messages.md) | `flush` fails with `ReceiveBufferFull` |

**Causes, by reading.**

- 4481: the flush waits behind the SUBSCRIBE while the window stalls the replay. At `BLOCKING_STALL_TIMEOUT` the join is ordered early, so all live events are held behind the replay, and count against the limit.
- 4482: the join view is held in the same way, so `is_over_limit` does not excuse the one large event.
- 4480: the window was suspended only above half a limit of the client's own deferred messages. Those that a replay holds did not count.

**Fix** of 4480, 4481 and 4482. [No request waits for a replay, and the events behind one are not unread](replay-handover.md).
In 4480 the client's own messages now wait in the pool or the history, so it gets no error at all unless it receives nothing for `history_ms`. Letting them suspend the window was rejected: a worker that does receive, and answers into its own group, would get `ReceiveBufferFull` in a long replay.

**Tests.** `held_events_do_not_make_a_reader_exceed_its_limit` covers the cause of all three, and `test_worker_with_a_limit_below_one_message_keeps_its_connection` is 4482.
