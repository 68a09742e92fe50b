# The Go and C client libraries

## Problem

Only Rust and Python programs could use Ordercast, and a hand-written client loses messages: see bugs 301 to 317. Each new library needs the whole contract, in the habits of its language.

## The suite

A library registers its driver and features in its own `conformance.json`. A test of an absent feature is removed at collection, because CI treats a skip as a failure.
The Go driver has the race detector, and the C driver the address and undefined-behavior sanitizers. Both passed the suite in its first run: their rules are ports of the Rust ones, or the Rust code itself.
A driver makes one call at a time, so each library's own tests cover concurrency.

## Go

| Question | Chosen | Rejected, on paper |
| --- | --- | --- |
| Who reads the socket? | The calls, under one mutex, without blocking. Two goroutines only report readiness | A reading goroutine with a Go channel of events. It adds a hand-over to each event, and would renew a lease while the application is stuck |
| Call order (bug 301) | A Go channel of capacity 1, which serves its senders in order | `sync.Mutex` lets a new caller overtake a waiting one, and has no context |
| A context that ends within a frame | The send completes, or fails at the silence timeout | Ending the connection would make each short deadline a gap for the receiver |
| A call behind a full event queue | It waits while another goroutine receives, and fails after 1 s without a receive | Failing at once, as in Rust, hits the usual program with one receiving goroutine. Waiting forever deadlocks one with a single goroutine |
| A send that waits during a reconnection | It fails with `ErrNotConnected` | On the next connection it would follow a gap that its caller could not know |
| The backlog file at the descriptor limit | A spare descriptor, and retries for 1 s | A thread with a private descriptor table, as in Rust, would also run the runtime's poller with the wrong table |

Go's strings need not be UTF-8, and the daemon ends a connection for such a name, so the library checks it.

**Concurrency.** Eight goroutines sent up to 1 MB on one reconnecting connection, with `TrySend`, deadlines of 200 µs and flushes, during three crashes and three stops of the daemon.
With and without the race detector, 148,000 and 645,000 sends were accepted. No failed send arrived, and the delivered ids had gaps only at a `ConnectionLost`.
Five mutations each failed a unit test: a send that moves to the next connection, a `Close` that ignores a partly written send, a context that abandons one, an uncontested claim, and no UTF-8 check.

## C

| Question | Chosen | Rejected, on paper |
| --- | --- | --- |
| Threads | A fair mutex. A receive releases it and waits for the descriptor | A plain lock around `receive` blocks every sender. Releasing it in a waiting send too needs a second scheduler beside the Rust one |
| Events | Owned by the application until it frees them | Borrowed events save the copy, but another thread's call would invalidate them |
| A panic | The profile `c-library` unwinds, and the connection then fails each call | The release profile aborts the application |
| The header | Generated by cbindgen, committed, and compared in CI | A build script would add cbindgen to each build of the workspace |

A flush with a timeout of 0 calls `is_flushed`, because each wait of the Rust library signals the descriptor, and an event loop would never sleep.

## Timings

Microseconds, the median of 5 runs of `measure_interfaces`, with the `dev` profile on four cores at load averages of 90 to 120. The C library was optimized.

| Operation | Rust shm | Rust socket | C shm | C socket | Go |
| --- | --- | --- | --- | --- | --- |
| Round trip, 1 B | 556 | 1,165 | 869 | 758 | 1,104 |
| Send, 1 B | 2.8 | 4.3 | 3.0 | 4.0 | 6.3 |
| Receive, 1 B | 0.38 | 0.44 | 0.53 | 0.64 | 0.88 |
| Receive, 1 MiB | 316 | 1,054 | 344 | 1,093 | 959 |
| Join | 12 | 10 | 9.7 | 13 | 11 |

Go's two largest gaps were allocation. These are medians of 9 to 11 alternating runs against one daemon:

| Change | Before | After | C socket |
| --- | --- | --- | --- |
| `Message.Release` reuses the buffer of a fragmented message. Receive, 1 MiB | 1,687 | 718 | 732 |
| A cache of 64 names. Receive, 1 B | 0.86 | 0.71 | 0.64 |
| The same, 1,000 B | 3.0 | 2.9 | 1.4 |

With `GOGC=2000` and no release, 1 MiB still took 1,265 µs, so the collector is about half of that gap. The rest is probably fresh pages.
After the cache, `measure_interfaces` gave 1.10 against Rust's 0.57 for 1 B, so the ratio only fell from 2.0 to 1.9.

**Remaining.** A receive of 1,000 B takes 2.1 times as long as in C over the socket, in a program whose heap is 4 MB, and 1.3 times with `GOGC=800`. Carving payloads from shared blocks was not tried: one retained payload would keep its block.

A send of 1 MiB took 80 to 120 ms with both Rust and Go, and a round trip as long with the daemon of 3ef1fb0. That is the cluster's pace in this program, so these runs say nothing about large sends. Its cause was not found.

## Resumption

Go ports the rules of [the first two libraries](resuming-clients.md). The review that followed found [bug 2401](bug-2401-send-before-the-first-cursor.md) in all six.

| Question | Chosen | Rejected, on paper |
| --- | --- | --- |
| Go: the frames of unconfirmed sends | One copy into a byte queue | Keeping the pooled buffers saves the copy, but a small send could retain a large buffer |
| Go: a resent frame that the socket takes in part | Any later call continues it | Binding it to the present call would ignore that call's context |
| C: a request that waits for the next connection | It polls the descriptor, for at most 20 ms at a time, because a receiving thread can consume the signal | A descriptor for each waiting call, which every other call would have to signal |

**Concurrency.** Six threads made sends of up to 700 KB, joins, leaves and flushes with short timeouts, while another received, through 8 crashes and stops of the daemon.
Go accepted 86,584 sends, and C 186,236 over the socket and 221,608 with shared memory. Each arrived once and in order.

**Timings.** Microseconds without and with `--resume`, from single runs of `measure_interfaces` with the `dev` profile, on two cores at a load average of 130.

| Operation | Go | C shm |
| --- | --- | --- |
| Round trip, 1 B | 552 / 596 | 545 / 845 |
| Send, 1 B | 10.4 / 8.2 | 2.1 / 4.6 |
| Send, 1 MiB | 9,560 / 9,710 | 11,473 / 9,980 |
| Receive, 1 B | 0.53 / 0.51 | 0.36 / 0.37 |
| Receive, 1 MiB | 610 / 535 | 186 / 243 |
| Join | 9.3 / 17.2 | 14.6 / 9.1 |

The largest ratios, C's small send and Go's join, were neither repeated nor profiled. C over the socket was not timed.
