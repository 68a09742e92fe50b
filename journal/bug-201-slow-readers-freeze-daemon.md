# 201: slow socket readers froze their daemon

**Found by** independent tests of the limits and of client connections (models), on 1f108d6.

**Symptom.** With default limits, 50 to 120 stalled Python readers kept the event loop in `memcpy` for 14 to 46 s. The cluster removed the daemon with all its clients.

**Cause.** Each socket had its whole backlog in one `Vec`, charged by its capacity. At the budget, the daemon shrank each one to its length, which sufficed, so it evicted nobody. The next frame doubled each again. One delivery thus copied megabytes.

**Fix.** A socket's own backlog has at most 65 KiB. Every further frame is stored once for all recipients (`clients/shared_frames.rs`), and a recipient has a reference to it, in blocks of 128 that are never copied.
The references of evicted readers are freed 1 MiB per iteration, because the readers of a group reach their limit at the same message.

| Option | Result |
| --- | --- |
| Private chunks for each socket | Rejected on paper. Nothing is copied again, but a [catch-up](bug-203-catch-up-evicts-readers.md) would be stored once for each reader |
| One log of chunks, and ranges for each reader | Rejected on paper. A reader with few frames would keep the chunks of a busy one |

**Cost.** A frame that waits needs two allocations, and 8 bytes for each recipient. A socket that gets over 65 KiB in one iteration is written more than once in it.

**Test.** `backlog_of_stalled_socket_readers_is_stored_once`: 20 readers of 6 MiB had 170 MB without the fix, against a limit of 23 MB.

**Runs.** On cd8798c, each reproducer held in 3 of 3 runs.

**Under a workload.** `ordercast bench --transport socket` ran with a development build of d687f56 on 3 cores, at 2,000 sends/s of which 5% had 33 to 40 KB, with 360 slow or stalled readers. No run had a refusal, a suspension or the disconnect of a healthy client.

| Cluster | Agreed p99 and maximum | Without the slow readers |
| --- | --- | --- |
| 24 daemons with 150 clients each, 100 s | 57 and 131 ms | 45 and 90 ms |
| 3 daemons with 1,500 clients each and a `receive_budget_bytes` of 32 MiB, 80 s, two runs | 276 and 688 ms; 49 and 151 ms | 13 and 37 ms |

The one generator process also held the slow readers, and grew to 2.9 GB. In the last run, a separate client waited at most 21 ms. Neither the 400 daemons of `workloads/torvane.toml` nor a kernel memory limit was used.

## Later runs

On b908006, each of the 20 scripts of bugs 201 to 212 held in 3 of 3 runs, on 3 cores.

The runs below had the groups of `workloads/torvane.toml`, scaled to their clients, with sockets, and 5% of the sends at 33 to 40 KB. Half of the slow readers took a tenth of their rate, and half nothing.
All ran on 3 cores of a busy host, without LTO, for 50 to 60 s. None had a violation, a refusal, a suspension or the disconnect of a healthy client.

| Daemons × clients | Sends/s | Limit and budget | Evicted | Agreed p99 and maximum, ms | Without slow readers | Peak RSS |
| --- | --- | --- | --- | --- | --- | --- |
| 16 × 150 | 600 | 256 KiB, default | 55 | 36, 145 | 37, 175 | 30 MiB |
| 40 × 150, which filled the cores | 1,500 | 256 KiB, default | 122 | 180, 421 | 73, 244 | 31 MiB |
| 3 × 1,500, ten times the usual | 3,000 | 1 MiB, 32 MiB | 173 | 68, 299 | 75, 339 | 63 MiB |

The second row had the code of b78fa45, and the others that of 3e55845. Each cell is one run, and the last two rows do not show a wait of at most 250 ms. A separate client there waited at most 138 and 163 ms.
Each daemon had an `RLIMIT_DATA` of 256 MiB, which covers neither queue pages nor socket buffers. No run had a memory cgroup or 400 daemons.

## The cause of the waits over 250 ms

The runs below used 5809159, 360 slow readers unless stated, and the limits above. They also sampled each thread's `schedstat`. The benchmark's latency includes the wait for its one generator thread, which serves all clients.

| Daemons × clients | The generator | Highest latency, ms | Of a separate client | Longest token rotation | Generator's longest wait for a core in one sample window |
| --- | --- | --- | --- | --- | --- |
| 40 × 150 | Shares 3 cores | 834 | 161 | 24 | 714 |
| 40 × 150, no slow reader | Shares 3 cores | 444 | 164 | 19 | 580 |
| 40 × 150, two runs | Has 1 of the 3 | 272 and 181 | 151 and 164 | 30 and 31 | 35 and 32 |
| 16 × 150 | Has 1 of the 3 | 219 | 124 | 57 | 28 |
| 3 × 1,500 | Shares 3 cores | 272 | 54 | 26 | 83 |

A window lasted at least 0.5 s. With 40 daemons, a daemon's thread waited up to 570 to 730 ms of one for a core, and ran for at most 100 to 230 ms. With 1,500 clients each, the generator ran for 464 ms of one.
The excess thus follows the contention for the cores and the generator, and also occurs without slow readers. No run shows the bound for 40 daemons on enough cores.
The run with 16 daemons had one suspension, which was not traced. None had a violation, a refusal or the disconnect of a healthy client.
With ten times the usual clients, a daemon's RSS reached 63 MiB under an `RLIMIT_DATA` of 256 MiB. No memory cgroup was used.

## The wait with 150 readers on one daemon

These runs used a release build of a3111b3, and 10 daemons with default limits on 3 cores of a host that also ran the test suite, with a load average of 62 to 92 on 32 cores.
As in `many_slow_readers_stall`, a separate client of the readers' daemon received a probe about every 10 ms, for 15 s. The 150 Rust readers took nothing, or a tenth of their group's rate, and the runs included their evictions.

Each cell is one run, with that client's p99 and longest wait in ms. Without the readers, those were 22 and 37 ms.

| Transport | Readers | Leaf, 1,000 × 1 KB/s | Leaf, 50 × 40 KB/s | Ring member, 1,000 × 1 KB/s | Ring member, 50 × 40 KB/s |
| --- | --- | --- | --- | --- | --- |
| Socket | Stalled | 26, 48 | 12, 21 | 17, 24 | 11, 14 |
| Socket | Slow | 25, 39 | 11, 18 | 25, 46 | 17, 28 |
| Shared memory | Stalled | 41, 99 | 17, 44 | 32, 56 | 16, 20 |
| Shared memory | Slow | 23, 80 | 15, 23 | 26, 57 | 19, 34 |

None had a suspension. The original scripts have Python readers, and thus only sockets:

| Script | Longest wait, ms |
| --- | --- |
| `many_slow_readers_stall` with 150 readers | 47 |
| `slow_reader_delays_others` | 32 |
| `slow_readers_remove_daemon`, three runs | 110, 79 and 96 |

The run with 110 ms had one suspension and resumption of the leaf, which was not traced. No run exceeded 250 ms, which agrees with the benchmark's generator as the cause of the 272 ms above.
