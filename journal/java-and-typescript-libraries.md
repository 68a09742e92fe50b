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
