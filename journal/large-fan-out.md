# Large messages to many local clients

## Problem

`deliver_frame` copied each frame into each recipient's queue at once, on the assumption that the core's bound on the
bytes per call was enough. An unrelated client that timed round trips through the same daemon showed otherwise. One 1 MiB message
to 150 members blocked the event loop for longer than `suspicion_timeout`, mostly in first touches of pages. On sockets,
the copies also exceeded the daemon's receive budget, which evicted healthy readers.

## Changes

1. After 1 MiB of large frames in one iteration, recipients get a reference to one shared copy. Each later iteration copies
   1 MiB. A socket takes its part in 128 KiB turns, so a long frame is stored once for all socket clients.
2. Enforcing the budget stops once it has freed 8 MiB, and the periodic sweep after 1 MiB. Freeing 512 MiB in one call was
   the remaining stall.

The unrelated client's longest round trip in ms, with one daemon in a release build. One run each, on a machine that was busy
with other work (load average 60 to 85).

| Transport | Members | Messages of 1 MiB | Before | Change 1 | Changes 1 and 2 |
| --- | --- | --- | --- | --- | --- |
| Shared memory | 150 | 1 | 157 | 6.8 | 6.6 |
| Shared memory | 150 | 6 | 178 | 17 | 16 |
| Shared memory | 1,000 | 1 | 978 | 181 | 4.3 |
| Socket | 150 | 1 | 144 | 1.4 | 5.3 |
| Socket | 150 | 6 | 899 | 36 | 27 |
| Socket | 1,000 | 1 | 5,084, and 551 evicted | 7.8 | 5.6 |

The time until the last member has its message is about the same for 150 shared-memory members (177 and 179 ms). It rose
from 0.99 to 1.29 s for 1,000, and fell from 6.7 to 1.9 s for 1,000 on sockets.

## Sustained fan-out

The first version copied everything at once when deferred frames exceeded 32 MiB, and the daemon was suspended as silent.
Small messages were no better. The ring orders 2,500,000 per second, and a daemon delivers fewer than 1,000 per second to 5,000
members. The backpressure that starts at a lag of 150 ms came too late, and the daemon was suspended for its lag.
[Interface timings](interface-timings.md) has the runs before and after.

| Option | Result |
| --- | --- |
| Only pause the consumption of items | Rejected on paper. A paused daemon makes no progress, which turns backpressure off and gets it suspended |
| Exempt a busy daemon from suspension, and stop all admission | Rejected on paper. A full window of small messages to 5,000 members would stall the cluster for 100 s |
| The daemon reports that it is behind, and only bulk records wait | Kept. Alone, it fixed the 1 MiB cases with shared memory. With small messages, too many were admitted before the report arrived: with 1,250 members, an unrelated client on another leaf waited 637 ms |
| Report after 0.5 ms instead of 5 ms | No gain (664 ms), and still suspensions with 5,000 members. One iteration of that daemon takes milliseconds. Reverted |
| Also admit at most one delivery to a dense group per 150 ns | Kept. The unrelated client waits 1 ms |

- A *dense* group has 32 or more members on one daemon. *Bulk* records are the requests to one, and the fragments of
  messages over 16 KiB. Without a dense group, a message needs no lookup.
- `Output::get_copy_backlog` is `High` above 2 MiB of shared frames, which starts the report. At `Full` (32 MiB, or no room for a further
  message in a socket client's limit) the node also stops delivering. Frames that wait only for a reader count for neither.
- A daemon that was suspended for its lag could lose all clients with `no_quorum`. The likely cause: it kept acknowledging,
  so its upstream sent no heartbeat for `removal_timeout`. A daemon that is behind now gets heartbeats. That was not
  reproduced separately.

## The receive budget

A shared-memory client needs its own copy, so 150 readers with 4 unread messages of 1 MiB exceed `receive_budget_bytes`
(512 MiB), although each is within its limit. While half of the budget is in use, a client with 64 KiB unread now gets its
next copy later, and the frames stay shared.

## Copies that exceed the budget

1 MiB to 1,000 shared-memory members cost 726 µs per copy, and to 150 members about 120 µs. The profile was page faults and their
reversal: the copies exceed the budget, so each message's pages were freed and touched again. A C program timed the
options, in µs per MiB over 300 memory files, as the range of two passes on a busy machine.

| Option | Write | Reader's first pass | Free | Result |
| --- | --- | --- | --- | --- |
| Copy into pages that are mapped | 80-155 | | | The roofline |
| Copy into new pages | 1,340-1,390 | 210-320 | 490-530 | Before |
| `MADV_POPULATE_WRITE` first | 1,170-1,280 | 200-340 | 500-570 | Too little gain |
| `pwrite` | 800-850 | 250-310 | 540-580 | It needs a fourth descriptor per client |
| One sealed file, which each reader maps | Once | 156, with the mapping | Once | Not built. A client at its descriptor limit would lose the connection, and descriptors in flight count against a limit that handshakes need |
| One read-only region for all clients | Once | | | Rejected on paper. Any client could read a group's large messages without a view showing it |

The daemon now sends such a frame in fragments of 64 KiB, one per client and turn. A round over hundreds of clients takes milliseconds, so a reader has
emptied its queue by its next turn, and the queue reuses the pages that it always retains. The client joins the fragments in a buffer of its own.
The daemon never waits for the reader: a slower one gets its fragments appended, under the same limits as before. Waiting for a signal after each fragment was
rejected on paper, because the daemon's copies would no longer slow the sender, and readers that share a process would be evicted.

Alone, that took a copy from 726 to 249 µs, with 103 µs for 150 members in the same run.

## Wake-ups during a backlog

Small messages to 2,000 members cost 325 ns per delivery, and the profile was mostly eventfd writes. A poll stopped at 2,048 deliveries, which was two messages, and
the daemon then woke 256 clients. A poll now makes up to 16,384 small deliveries. That gave 150 ns, which is the admission rate, and took 10,000 joins from 3.2 to 1.8 s.
The second figures are from a quiet machine and the first from a busy one. On a busy machine the joins took 2.1 s.

Copying a run of one group's frames to each member at once would be cheaper still. It was not built: two interleaved groups defeat it, so the admission rate could not rise.

## When a daemon stops delivering

The backlog was `Full` at half of a socket client's limit, which is 4 messages of 1 MiB. More than that were ordered before the report of `High` took effect. With 1,000
socket readers on a busy machine, the daemon then consumed nothing for over a second, and was suspended twice as lagging. It now stops only when a further
message might not fit. The repetition had no suspension. The fix of [bug 202](bug-202-slow-reader-holds-back-stream.md) has removed that stop.

## Limits

- Other clients of the sender's daemon wait behind its bulk records, up to the [window of their group](group-windows.md).
- Readers that are slower than their daemon do not slow the sender, so they are evicted at their limit. Two processes
  that read 1,000 sockets were, in one of two runs. Five processes were not, in three runs.
- The token keeps rotating while bulk records wait, which about doubles the daemons' CPU time in these runs.
