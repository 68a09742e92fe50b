# Memory that clients make a daemon hold

## Problem

| Cause | Before | After |
| --- | --- | --- |
| Two processes repeat connect, send 1 MiB and close, for 7 s without a quorum | 4.5 GiB | 14 MiB. 5 sends accepted, 69,000 refused |
| 150 shared-memory readers are evicted and stay alive | 1.2 GiB; killed under a cgroup limit of 768 MiB | 410 MiB with a budget of 512, no other client disconnected |
| Memberships of all daemons | No limit | `max_group_table_bytes` |

## Requests

A request is accepted once it is in the socket or queue, so the daemon can only refuse it beforehand. A new socket client wrote before it
had read any credit, and the daemon read it all and kept it after the client's exit.

| Option | Result |
| --- | --- |
| A CREDIT in the same write as WELCOME | Chosen. It alone fixes the reproducer, but not a client that reads its credit later, or sends only joins |
| Divide the budget into windows at the handshake | Not built. One frame may always exceed the window, and 10,000 frames are 10 GB |
| Count what closed connections have left, and reject HELLO beyond `request_budget_bytes` | Chosen |
| Stop reading ahead beyond that budget | Chosen. The bytes stay in the client's socket buffer |
| Reserve each frame's size before reading it | Not built. The incomplete frames behind complete ones can still fill the budget, and none then completes |
| One connection at a time may complete a frame beyond the budget | Chosen. It is disconnected if it stalls while others wait |

## Events

The daemon touches a queue's pages first, so its cgroup pays for them until the client unmaps the file.

| Option | Result |
| --- | --- |
| Free the pages at the eviction | Not built. A client can be reading a borrowed frame, and would see zeros in a payload |
| Overwrite the rest of the queue with an incomplete fragment | Not built. The write is not atomic, and races with that reader too |
| Only keep counting the queue | Not built. 64 stuck readers then fill the budget, and every healthy one is evicted |
| Count it, and let queues grow only up to three quarters of the budget | Chosen. Beyond that, events wait in the daemon, where an eviction frees them. [Bug 207](bug-207-ended-readers-evict-healthy-ones.md) has the rate of a reader with a backlog |

**Wrong guess:** that the socket's hang-up ends the charge. The Rust library shuts its socket down when it sees the notice, and keeps the unread events.
An inotify watch would report the file's end, but a user has 128 instances, and one machine runs 400 daemons. A `flock` on the client's file description
lasts exactly as long as its mappings. That costs a fourth descriptor per client. Without `/proc` the daemon cannot open its own description, and stops counting at the end of the connection.

A socket's unread bytes, up to 512 KiB, outlast the daemon's close too. [Bug 209](bug-209-uncounted-client-memory.md) has how they are counted.

## The group table

| Option | Result |
| --- | --- |
| A share for each daemon, checked at the origin | Not built. 400 shares that each admit 990,000 groups bound nothing |
| A setting that must be equal everywhere | Not built. Changing it would need a stop of all daemons |
| The join record carries its origin's limit | Chosen. It is omitted at the default |

The first version always carried the 8 bytes. That shifted the schedule of `overload_ends_in_refusals_without_a_loss_of_throughput`, whose ratio of
throughputs fell to 0.88 against a limit of 0.9. Seeds 1 to 12 gave 1.01 to 1.25 with the bytes and 0.96 to 1.20 without, so the throughput on
full links varies that much by itself.

The cost of a membership is an estimate from the types' sizes. One client in 990,000 groups counts about 440 MB. A ring member had 708 MiB a second after those joins,
with its log and retained items.
