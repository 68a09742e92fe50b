# A replay drains into the client's backlog

**Problem.** The history ends with its generation. A client that still replayed at a stop of all daemons ([2801](bug-2801-cluster-stop-ends-replay.md)), or at the loss of the ring ([2906](bug-2906-ring-loss-abandons-replay.md)), lacked the rest. A live client that was equally far behind got everything, in a backlog file.

**Decision.** A *drain* makes the first client into the second. The node names a connection whose stream is about to end. The daemon then stops applying the rule for slow readers to it, and reports its queue as empty. The replay sees a reader without a limit, and ends in the ordinary way. Nothing in the hand-over to live events knows of a drain.

The plan was on paper, and differed in three points.

| Plan | Built | Why |
| --- | --- | --- |
| Drain into the replay's output queue, and release that at the barrier | Drain into the daemon's queue | One iteration would copy up to 256 MiB, on a daemon that can be a ring member. The replay would also need a second way to pace and a second way to end |
| Also drain while the daemon has no quorum | Drain once it has left the generation | The quorum can return, and an exemption from the receive limit would then need an end. The survivors serve the old history anyway |
| A stop releases nothing, so that a waiting `send` does not read ahead | It delivers as before | Such a `send` already read a paced replay ahead. With deliveries, a reading client completes a replay that exceeds the memory |

**Which stops drain.** `stop --cluster` always does. After a signal, a daemon with replays reports the phase `Replaying`. While the running daemons are a quorum, that counts as drained, and its clients resume. Otherwise the leader returns it to `Draining` with an item, and the barrier waits. That needs protocol version 9. At version 8, signals cause no drain.

**What failed.** At first every stop drained, which needed no new encoding. A resuming worker's next `flush` then had to read the whole replay ahead, so an ordinary restart with over 21 MiB left gave `ReceiveBufferFull` ([4484](bug-4484-restarts-accumulate-read-ahead.md)). A test of the receive window (a model) found that.
A drain after a fixed wait for the barrier was rejected on paper: a long series of signals in one zone would cause the same error.

**Memory.** Drains are unpaced up to 5/8 of `receive_budget_bytes`, which exceeds a full pool of held events. One client gets at most 7/16, because its backlog file is a second copy within that budget. Above that, a drain continues at the reader's pace.

**Time limits.** A drain is abandoned, with [`slow_reader`](abandoned-replays.md), after `history_ms`, or once no replay of its daemon has advanced for a time. That is `removal_timeout` in a stop, and at most 3 s in a lost generation, like the wait for a tail. A [page that a round receives](bug-4623-drain-times-out-in-a-round.md) counts as an advance.
The plan's total was `removal_timeout`, which ended drains that still advanced. Five of 420 simulations failed with it. Three of those had another cause: the drain was at its limit of memory, and the reader was blocked in a send. The first guess for them was a round beyond the end of the stores, but every round had succeeded.

**A lost generation.** Each survivor serves its part of that history until it has expired. The next generation's store has priority in `history_bytes`.
A former replica also keeps its list of the daemons, without which a survey would miss the copies on leaves. A client's tail waits for its drain, and the other clients' notices do not.
A drain there reports no gap: behind a partition, the generation and its history continue, and the client must keep its cursor.

## Costs

- A stop that ends the quorum takes longer by its drains, in which those daemons' clients cannot send. A paused reader beyond the memory delays it by `removal_timeout`.
- A drained replay is a backlog, so a stalled client without a backlog file now delays the exit as a live one does.
- Behind a partition, a replaying client gets its notice 3 s later.
- A paused reader's messages age by `removal_timeout` before the drain of a lost generation begins. Those that expire meanwhile are lost, with `slow_reader`.

## Limits

- A daemon whose barrier precedes the signals that end the quorum has no drain. Its clients get `slow_reader`, and then have no daemon to resume on.
- The survivors' stores must prove the rest complete. Crashed holders can prevent that, and the client then gets the messages before the first gap, and `slow_reader`.
- A replay whose SUBSCRIBE has no position at the loss gets the messages up to its daemon's position, and then `slow_reader`. That daemon was no recipient of later messages, and cannot tell whether any exist.
