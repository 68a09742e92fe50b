# The Java and TypeScript libraries

## Problem

Both need the whole contract of a client without a native extension. Neither Java 17 nor Node can receive a descriptor, so neither has shared memory or the [backlog file](backlog-at-the-notice.md).
Node's `net.Socket` also buffers what the kernel does not take: a simple sender wrote 5,000 messages and exited, and 310 arrived.

## Decisions

Both have one structure. `Session` has the protocol state, `Transport` the socket, and `Channel` one queue of requests, which a single function advances without waiting. So the order of bug 301 needs no rule in the calls.
A join that waits when its connection ends is recorded in the same pass, which excludes bug 305. The alternatives were rejected on paper.

| Question | Choice | Alternatives |
| --- | --- | --- |
| A backlog at the daemon's stop | Read in the background, up to half of the receive limit | Without it, an idle client delays the stop by 60 s and gets `slow_reader`. Up to the whole limit, each `flush` during a catch-up would fail as in [bug 971](bug-971-read-ahead-accumulates.md) |
| Buffered events | Kept as bytes, and decoded by `receive` | Objects take several times the size of a small message, so the limit would not bound the memory |
| Writes in Node | `fs.writeSync` on the socket's descriptor, which needs the undocumented `_handle.fd` | `socket.write` cannot withdraw a frame that the kernel has not taken. After `EPIPE` it closes the socket, which discards the last events and the notice |
| A full socket in Node | Retry in each iteration of the event loop for 0.5 ms, then by a timer | Node reports no writability without a pending write |
| `process.exit` | The exit handler runs the wait of `close` synchronously, and a loss sets the exit code | A warning would not deliver the queued sends. A promise cannot report, because no handler runs |
| Waits in Java | One I/O thread for each connection. Callers write directly, and wait on a condition | A blocking channel closes when any of its threads is interrupted |
| The clock of a lease | The monotonic clock, corrected from `/proc/uptime` when the wall clock diverges from it | Neither has `CLOCK_BOOTTIME`. The monotonic clock omits a suspension, and the uptime alone has a resolution of 10 ms |

## Wrong guesses

- **That the background reader should detect silence.** It ended an idle connection during a pause that Rust and Python outlast, because they look only within a call. The observer in `test_sends_to_a_silent_daemon_fail_and_only_the_accepted_ones_precede_the_reconnection` showed it. Now only a call reports silence.
- **That `await` lets other work run.** A loop over buffered events ran only microtasks. Beside a fast Java sender, four Node tasks sent 12,000 to 17,000 messages in 30 s. With a time slice of 2 ms they sent 47,000.
- **That Java's join was slow.** It took 84 µs against Rust's 15, but that was the compiler: the fourth batch of 10,000 in one JVM took 12 to 14 µs. The measurement now warms up for 2 s.

## Measurements

`measure_interfaces` with the `dev` profile, on 4 cores of a machine with a load average of 110 to 140, so only the ratios mean anything. Each cell has two runs, in µs.
The receive includes the reads: Node's event loop is blocked while the messages are sent, and Java adds the CPU time of its I/O thread.

| Operation | Rust, socket | Java | Python | TypeScript |
| --- | --- | --- | --- | --- |
| Round trip, 1 byte | 941, 719 | 973, 882 | 777, 1,245 | 1,014, 1,015 |
| Send, 1 byte | 4.5, 4.1 | 7.3, 5.1 | 30, 24 | 18, 18 |
| Receive, 1 byte | 0.37, 0.39 | 0.44, 0.46 | 6.7, 4.9 | 1.4, 2.2 |
| Receive, 1 MiB | 1,088, 1,259 | 1,619, 1,622 | 2,724, 3,496 | 2,465, 1,870 |
| Join | 12, 12 | 15, 19 | 45, 53 | 69, 41 |

In one earlier run without the warm-up, Java took 2.0 times Rust's time for a send, 2.3 times for a receive of either size, and 5.5 times for a join.
In that run the daemons limited a send of 1 MiB to 75 to 125 ms in every library. With a single daemon and no recipient, it took 2.1 ms in Python, 2.3 ms in TypeScript and 3.2 ms in a cold JVM.

## Faults under load

In each library, four threads or tasks sent through a reconnecting connection for 30 s, with random timeouts, interrupts or cancellations. Their daemon was paused for 1 s, killed, paused beyond its silence timeout, and stopped.
A Python member on another daemon recorded the messages. In 3 runs with 861,000 accepted sends from Java and 76,000 from Node, all arrived in order or were in `unknownSends`, and no failed send arrived.
A Node program that made 5,000 sends without `await` and called `process.exit` delivered all of them in each run.

## Resumption

The rules are [those of Rust and Python](resuming-clients.md). These questions are new, and the alternatives were rejected on paper.

| Question | Choice | Alternatives |
| --- | --- | --- |
| Where do requests wait for the next connection? | `Channel` keeps its queue and replaces its `Transport`. A partly written request is queued again, and so is an unconfirmed flush | A retry loop in each call needs a second queue for the call order, with its own timeouts and cancellations |
| How are denials counted across connections? | Each session starts with the counts of the earlier ones, so a waiting flush compares one number | A flag cannot tell a denial that a flush has reported from a new one |
| Who reconnects in Node? | The event loop, while a request or an unconfirmed send waits | Only the calls, as in Java: a message that a crash has interrupted would wait for the next call |
| A refusal without a connection in Node | It waits for one iteration of the event loop | A loop that retries with a timeout of 0 would run only microtasks, and never connect |

`measure_interfaces` without and with `--resume`, in µs, with the `dev` profile on 2 cores of a machine with a load average of 120 to 160. The runs alternated.
One run of Java's small sends with the option failed, because the saturated cores caused a suspension, and a time limit omitted TypeScript's third runs.

| Operation | Java | With `resume` | TypeScript | With `resume` |
| --- | --- | --- | --- | --- |
| Round trip, 1 byte | 795 to 1,014 | 664 to 1,684 | 729 to 847 | 1,232 to 1,861 |
| Send, 1 byte | 5.4 to 16 | 6.1 to 15 | 27 to 44 | 28 to 37 |
| Send, 1 MiB | 10,800 to 12,800 | 7,400 to 21,600 | 20,100 to 27,400 | 16,900 to 20,600 |
| Receive, 1 byte | 0.27 to 0.44 | 0.32 to 0.44 | 0.9 to 2.3 | 1.5 to 2.5 |
| Receive, 1 MiB | 1,300 to 2,800 | 2,100 to 3,200 | 2,600 to 3,900 | 2,000 to 2,400 |
| Join | 16 to 38 | 24 to 36 | 46 to 52 | 62 to 90 |

**Wrong guess.** In the first two runs, one after the other, Java's small sends took 2 to 4 times as long with the option. That was the machine's load.
The client's CPU time for one, as the median of 5 alternating batches, is 3.4 µs without and 2.1 µs with it, and in TypeScript 8.1 and 7.7 µs. For a receive it is 0.21 and 0.26 µs, and 0.85 and 0.86 µs.

The join is the only gap that CPU time confirms: 40,000 take Node 0.45 s of user time without the option, and 0.71 s with it. Its profile has no hot spot besides the writes and the garbage collector, so it is unchanged.

Four threads or tasks also sent with random timeouts and cancellations, while another received and their daemon was killed or stopped at least 16 times. In 2 runs for each language, 716,000 and 238,000 accepted sends arrived once and in order, and no failed one did.
