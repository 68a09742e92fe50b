# The receive window

**Problem.** A CREDIT shares the socket with the events. A `send` or `flush` that waits for one must buffer what precedes it, and the daemon refills the socket meanwhile. So any backlog filled the library's buffer, and the call failed: bugs [2600](bug-2600-waiting-call-fills-receive-buffer.md), 2702, 3101, 3102 and [971](bug-971-read-ahead-accumulates.md).

**Decision.** The client reports how much of the stream its application has consumed, and the daemon starts no event beyond a window after that. [The protocol page](../docs/internals/client-protocol.md#receive-window) has the rules.

## Departures from the first design

That design had a window of half the receive limit, within the libraries' unchanged buffers. It was compared on paper only.

| First design | Built | Why |
| --- | --- | --- |
| Half of the limit | The limit, the socket buffer's enlargement and 1.5 MiB. The libraries' bound is twice the limit plus 5 MiB | A library and its socket could hold the limit plus 512 KiB or more. A smaller window moves the difference into the daemon, where it counts against the reader. With a limit of 64 KiB, it would have evicted readers that the socket alone had kept. Now the rule for slow readers is unchanged, and a reader that does not read ahead never meets the window |
| The client states the window's end | It states its consumed bytes | Only the daemon knows the size of the socket's buffer |
| A wait for an event doubles the window | It fails at the limit, as before | The window is always larger, so that wait cannot hang, and needs no frame |
| An unread WINDOW stops the measurement of the lag | It suspends the window | The connection then behaves as it did before, and the rule needs no exception |
| WINDOW is handled in order, like FLUSH | The daemon scans each read for it | Behind a request that waits for buffer space, it would stall a fast reader |
| Nothing for own messages | More than half a limit of deferred events suspends the window, for a resuming client only if one is its own | The manual tells a program that sends to itself to receive after `ReceiveBufferFull`. It would have got `slow_reader` instead |

## Costs and limits

- A library that waits can buffer 10 MiB with the default limit instead of 8, and 2 MiB with a limit of 64 KiB. Where the window does not apply, that is 21 and 5 MiB.
- A client writes 13 bytes for each 256 KiB. The daemon decodes each deferred message of such a client once more, for its sender.
- A resuming program that receives other clients' messages only after `ReceiveBufferFull` no longer gets that error. It is a slow reader, as it always was with shared memory.
- A burst that exceeds the window and the limit together gives a resuming client `slow_reader`, and nothing is lost.
- A replay has only the margin of 1.5 MiB, because a library keeps the window of each ended connection.
- Rust and C take an OUTCOME in order with the events, so a replay that precedes it counts against their read-ahead, on both transports.
- A `flush` in a long replay can [evict a fast reader](bug-4480-receive-window-evicts-readers.md).
- In a stop, the window ends, so a waiting call can still fail with `ReceiveBufferFull`.

## Timings

The libraries' measuring clients ran with the dev profile on 4 cores, at a load average of about 115. Each cell has the milliseconds before and after the change, from one run. Python's are medians of 7, whose ranges overlap.
The noise exceeds the differences, so the table rules out only a large cost. C was not timed.

| Library | Receive 100,000 x 1 B | Receive 40 x 1 MiB | Send 50,000 x 1 B |
| --- | --- | --- | --- |
| Python | 252 / 293 | 86 / 72 | 591 / 463 |
| Go | 60 / 55 | 20 / 37 | 192 / 243 |
| Java | 29 / 22 | 67 / 70 | 689 / 546 |
| TypeScript | 220 / 164 | 49 / 60 | 445 / 512 |
| Rust (400,000 and 60 messages) | 174 / 197 | 57 / 33 | not timed |

## Wrong guess

The first test flushed once for each job, with 6 MB of jobs. The larger buffer alone would have passed it. It now has twice the library's bound, and 50 flushes at the first job.
