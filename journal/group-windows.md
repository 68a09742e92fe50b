# Mass joins, bursts to a dense group, and mass disconnects

## Problem

[Interface timings](interface-timings.md) showed two faults with a group of 10,000 members on 5 daemons.

- An unrelated client waited 2.8 s during the joins, and 3.4 s during the leaves. A daemon's records have one order, and its 2,000 joins entered that order within milliseconds.
  The ring admits them only as fast as their views can be delivered. A burst of messages to a [dense group](large-fan-out.md) does the same to the sender's daemon.
- Four times the disconnects took 13 times as long (0.11 and 1.4 s), although their views reach almost nobody. Each scanned the member list on every ring member and daemon, and counted against the admission rate as a view to every member.

All figures are single runs of `measure_interfaces` with shared memory, on a 32-vCPU AMD EPYC virtual machine at load averages of 15 to 50 unless stated.

## Which requests wait, and where

| Option | Result |
| --- | --- |
| One view for many joins | Rejected on paper. The bytes stay quadratic, since each member learns of each other one, and an application that hands state to a joiner would have to handle a provider that joins in the same view |
| A second record sequence per origin, for bulk records | Rejected on paper. It needs the same knowledge at the origin, and a second deduplication |
| A window per connection that grows while confirmations are fast | Rejected on paper. Its slow start would add round trips to every ordinary burst |
| Stop reading the client's queue | Rejected on paper. The requests would not count against the send buffer, which changes when sends are refused |
| The origin holds a connection's requests while the group's window is full | Kept. Other connections overtake them, which no guarantee forbids |

| Window, each change alone | Longest round trip of the unrelated client, ms | Duration, s |
| --- | --- | --- |
| 32 joins or leaves of one group: 10,000 joins | 2,817 → 107 | 3.6 → 3.2 |
| The same: 10,000 leaves | 3,387 → 153 | 3.4 → 3.2 |
| 65,536 deliveries of messages to a dense group: 10,000 messages to 2,000 members | 22. The earlier runs had the sender on another daemon | 3.0 → 3.0 |
| 1,024 changes of connections that already have 32 unordered: 200,000 groups | 359 → 93 | 0.64 → 0.54 |

- **Wrong guess:** that joins could be weighted by the group's size. In a mass join the origin submits all of them before it sees the first view, so the window counts requests.
- The sender's daemon need not have a member, so the sequencer announces each dense group to all daemons, and again when its size crosses a power of 2. The main job has no dense group, and makes no lookup.
- Safe messages have their own window. Otherwise a paused daemon would delay other connections' agreed messages to the group. Agreed messages that wait behind their own connection's safe message do occupy the agreed window.

## Disconnects

An index into the member list would have made each removal constant, but not its admission: no ring member knows that the recipients have ended too. The origin instead keeps one disconnect record unordered at a time,
with up to 1,024 connections, and the sequencer emits one view per group for it. A connection joins a record only once all its requests are ordered, so the record never waits behind a safe message.
This changed the sequencer's output, and hence the datagram version.

| Change | 10,000 on all daemons, ms | Unrelated client, ms | 1,250 and 5,000 on one leaf, ms |
| --- | --- | --- | --- |
| Before | 1,416 | 694 | 150 and 2,200 |
| Shared records | 273 | 156 | |
| Also remove closed connections after the turns of others (quiet machine) | 224 | 175 | |
| Also defer the handling of hang-ups, 16 per iteration. Reverted | 531 | 56 | 63 and 1,042 |
| Instead handle hang-ups at once, and defer only the unmapping | 143 | 30 | 5,000: 129 |

**Wrong guess:** that the removals delayed the unrelated client. The hang-up itself unmapped the event queue, 256 times in one iteration. Deferring the whole hang-up then made the records small, and each view went to the
thousands of connections whose hang-up was still waiting.

## Large messages to a dense group

With 1 MiB to 1,000 members on one daemon, the other clients of the sender's daemon waited 0.95 s with shared memory and 3.1 s with sockets. Version 0.1.0 has 2.9 and 1.0 s in the same program,
but with sockets the members' daemon is suspended twice as lagging, and a suspended daemon delays nobody.

A trace showed the cause. The ring orders 1 MiB in 4 ms, and the members' daemon reports its backlog up to 10 ms after a message is ordered. Three messages were therefore ordered whenever the backlog cleared,
and the next one, with the unrelated request behind it, waited for the copies of all three.

| Option | Result |
| --- | --- |
| A message with 196,608 deliveries or more, counting one for each KiB, fills its window alone | Alone, no gain with 1 MiB (1,059 and 3,382 ms), because each confirmation released the next message before the report arrived. With 100 kB to 3,000 members, 338 and 791 ms. One run on a busy machine |
| It also keeps the window for 10 ms after it is ordered | Kept. The trace has one message for each report. Its copies take at least 20 ms, so the delay overlaps them |
| The upstream's admission rate counts bytes | Rejected on paper. It admits fragments, which do not name their group |
| The upstream tells its leaves that bulk records wait, and they hold theirs | Not built. It would remove the remaining wait, but an origin that always finds the flag set would starve |

Three alternating runs of `measure_interfaces` without other work:

| Messages | Unrelated client before, ms | After | µs per delivery before | After |
| --- | --- | --- | --- | --- |
| 1 MiB to 1,000, shared memory | 1,012, 1,275, 781 | 352, 236, 304 | 236, 284, 259 | 314, 194, 256 |
| 1 MiB to 1,000, socket | 2,618, 7,100, 1,633 | 981, 693, 405 | 476, 828, 381 | 449, 409, 335 |
| 100 kB to 3,000, shared memory | 970, 745, 650 | 86, 112, 87 | 28, 28, 28 | 27, 31, 26 |
| 100 kB to 3,000, socket | 1,758, 1,901, 1,879 | 220, 227, 198 | 40, 37, 35 | 38, 33, 36 |

The first messages over sockets are the slowest, and vary most. One run on a busy machine, under the profiler, still had a wait of 2.7 s, with a fifth of its samples in the kernel's preparation of new pages for socket buffers and readers.

The cost per delivery is unchanged, and with shared memory it remains 2 to 3 times that of 150 members. Whole copies would exceed the receive budget, so the readers [join fragments](large-fan-out.md#copies-that-exceed-the-budget)
in 1 GiB of their own buffers. In the profile, that second copy has twice the samples of the daemon's, and the readers' pass over the payload 1.6 times.

## Evidence

`crates/sim/tests/simulation/mass_changes.rs` asserts the overtaking and the number of views. One random seed in 16 has a *crowd*: 33 to 80 clients of one daemon that join, leave, send and disconnect at once.

| Campaign | Result |
| --- | --- |
| 2,500 seeds, each with a crowd | Windows filled 14,732 times with changes, 1,086 times with messages and 246 times with series. 8,228 disconnect records had over 10 connections. No safety failure. Seed 8000674 missed a liveness bound: a flat ring of 327 with 512-byte datagrams and 3% loss did not finish forming under the crowd's bursts |
| 1,200 seeds without a crowd, with windows of 2 to 4 requests and groups dense from 2 members | No safety failure. Seed 7001036 timed out while it was still delivering, because such a window is too small for its 9 ms of delay |
| 5,000 seeds, each with a crowd, in which a message fills its window alone from 1,000 deliveries | No failure |

## Limits

- The requests in a window still precede the daemon's later ones. While a daemon copies messages of 1 MiB to 1,000 members, the other clients of the sender's daemon wait for the copies of one.
  Removing that needs the origin, and not its upstream, to hold bulk records while a daemon is behind.
- One daemon's joins of one group are limited to 32 per round trip.
