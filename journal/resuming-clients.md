# Resumption in the libraries, the checker and the benchmark

## Problem

The [frames](resumption-frames.md) leave the history and the outcomes to the daemon. A library still has to reconnect for a program that never receives, although the end of the old connection and the OUTCOME are both behind events.
The checker knew only members, and numbered the sends of each connection.

All timings are from 3 cores of a machine with a load average of 45 to 90, so only CPU times and large ratios count.

## Libraries

| Question | Chosen | Rejected, on paper unless it has a number |
| --- | --- | --- |
| Who reconnects for a pure sender? | Its requests, which read events ahead into a bounded queue | A background thread: Python and `fork` make it fragile, and a plain connection has none. The price is that an interrupted message waits for the next call |
| What does `send` do without a connection? | Rust refuses, and Python waits | Queueing it: a program that sends once and sleeps would never deliver, and "accepted" would no longer mean that a daemon has it |
| Are joins and leaves resent like messages? | No. One SUBSCRIBE has the joins, and each unanswered leave keeps its index among the sends | A literal repetition gets no answer for a join that the SUBSCRIBE has made, which breaks the count of unanswered joins that elections need |
| How is an unknown outcome reported? | Once, by whichever call comes first | Only as an event, which a pure sender never reads |
| Is SUBSCRIPTION a cursor? | No | With a gap that is known at once it has the live position, so a crash before HISTORY_UNAVAILABLE would hide the gap |
| How does a Python `Message` get its generation? | As an attribute, from a dictionary that a run of messages shares | A sixth field breaks unpacking. One dictionary for each message: 979 ns to decode and take one, against 764 ns before. Sharing it: 795 ns, before attributes were made read-only |

An exception from a signal handler can drop an event that Python has taken. That already ended the connection. It now also restores the cursor, so the event is replayed.

**The worst gap** between the interfaces was Python's send with `resume`: 3,064 ms for 200,000 messages, against 1,138 ms on a plain connection. Most of that was noise: in CPU time it was 6.4 to 6.8 µs against 4.0 to 4.2.
Plain tuples in the log, a cached check of the destinations and three calls fewer made it 5.0 to 5.1 µs. They were not measured separately. Python still receives ten times slower than Rust, with or without resumption.

**Wrong guess.** Replays seemed twice as slow with `resume`. The script started each from the oldest position, and measured that column second, with twice the history. From a cursor, both are equal in Rust.

Two bugs reached an independent test: [2362 and 2365](bug-2362-send-without-a-generation.md).

## Checker

A send is recorded once, and numbered across a client's connections. At an outcome, the checker moves the later sends to the successor. A wrong outcome then shows as a delivery by the old connection, or as a confirmed send that nobody delivers.
So it does not trust or even read `request_count`. A replay and a prefix are spans of positions, which one sweep adds to each group's members. The recorder logs each destination's name once, or a prefix could miss a group that nobody else reads.

## Benchmark

Its clients use plain connections with the library's send log, because a reconnecting one needs four more descriptors, and hides the requests that the checker needs.
The handshake of a resuming client waits for an ordering round, so the generator makes 32 at once.

| Run, with every client resuming | Result |
| --- | --- |
| Rolling restart of 24 daemons with 15 replicas, 3,000 sends/s. The last 6 restarts came after the load | 60,060 replayed, no violation |
| Random crashes, stops, partitions and client exits for 60 s at 5,000 sends/s: 12 daemons without followers, and 20 with | 96,535 and 143,645 replayed, 7 and 55 resent, no violation |
| `torvane-faults.toml` with 40 daemons, 2,000 sends/s and at most 3 failed daemons | No missed or repeated message. Two violations of P10.3: healthy daemons were suspended on the saturated cores |
| 150 clients after a gap of 10 s, 10 daemons | Current after 1.0, 1.1 and 1.5 s, against 0.1 s for a rejoin alone |
| The same with 20 daemons, which saturate the cores | 4.8 and 10.1 s, and the restarted daemon was suspended as lagging |
| All 1,500 clients of 10 daemons at once | Current after 1.2 and 1.4 s, with at most 42 MiB in a daemon |
| Eight shards of all groups, 3,750 sends/s | No violation |
| 1 and 1,000 prefixes on one daemon | 1.67 to 1.84 µs and 1.70 to 1.73 µs of its CPU time for each message |

The slow recovery looked like an expensive replay. A profile at 10 daemons has no hot spot: the daemon ran for 0.33 s, and waited 1.4 s for a core.
