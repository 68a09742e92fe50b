# A stop that loses no accepted send

## Problem

At 50e1c55 a stop ended after `removal_timeout` or at the daemon's removal, whatever was still unordered. It always gave `daemon_stopped` and exit status 0.

| Case | 50e1c55 | Now |
| --- | --- | --- |
| One leaf stops with 30,320 sends to a group of 3,000 members | 21,378 delivered | All, in 20.5 s |
| 12 daemons stop at once, just after 3,000 safe sends; 3 runs | The worst client got 1,976, 1,025 and 3,000 | Every client got all, in 0.14 s |
| 60 daemons, likewise; 2 runs | The best client got 214 and 568, the worst none, after 10 s | Every client got all, in 0.17 and 0.20 s |
| A partitioned daemon stops | `daemon_stopped`, status 0 | `no_quorum`, the count in the log, status 1 |

These are processes on loopback, on a shared 32-core machine. A stop of all daemons had three separate faults:

1. Idle daemons left at once, and took the quorum from those with a backlog.
2. A removal closed the daemon's stream, with the items that were still in it.
3. A drained daemon gave its notice before the other daemons' messages were ordered.

The daemon also discarded the events that a client had not taken within 1 s of its notice, even if the client was reading.

## Options

Only the chosen one was built. The others were rejected on paper.

| Option | Result |
| --- | --- |
| Count stopped daemons for quorum | A restarted daemon remembers nothing and can join another generation, so two generations could order |
| Announce the stop in an origin record | It waits behind the very backlog that it should announce |
| Stopping daemons broadcast to each other | Quadratic in datagrams and encryption sessions, misses guests, and has no position relative to the messages |
| Each stop is a barrier that every daemon answers behind its backlog | One overloaded daemon would delay every rolling restart, and it still misses the sends between the answer and a later signal |
| Report the stop to the upstream, which orders it as a control record | Chosen. It passes the backlog, needs no quorum, and survives a change of the ring. The sequencer's answer follows the last message in each stream, so receiving it proves delivery |

## Details

- **Signals are not simultaneous**, and no daemon can know that another is about to get one. A daemon therefore leaves only after one `suspicion_timeout` without a further stop.
  If the running daemons would be no quorum, it waits 20 times as long. Each further stop restarts the wait, so it covers a loop over any number of hosts. Once all are stopping, there is no wait.
  The price is 0.1 s for every stop, and 2 s for one that ends the quorum on purpose. With a longer gap, the later daemons' clients get `no_quorum`.
- **Acknowledgements count only if the quorum ends.** Otherwise the ring keeps serving a slow stream, and a suspended daemon can finish later, so neither delays the others.
- **Progress is any item**, and not only a confirmation. A daemon's confirmations can be far back in its stream, and a running daemon would wait for them too.
- **No new notice.** Existing libraries know five reasons, and `no_quorum` and `daemon_removed` already mean that the outcome of unconfirmed requests is unknown.
- **systemd** gets `EXTEND_TIMEOUT_USEC` every 5 s while the event loop responds. A larger `TimeoutStopSec` would still be a fixed limit, and would not reach installed copies of the unit.

## Tests

The checkers had excused every loss near a fault, and found no eligible recipient when none survived. `daemon_stopped` now promises a position for every accepted send, whichever faults occurred.
A stop of all daemons without another fault must deliver every send to every member. 6,400 random seeds pass with these checks.

One scripted test used a stop to start a reformation at an exact time. It now signals 100 ms earlier, so the reformation keeps its time.
