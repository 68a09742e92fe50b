# The cost of each feature through each interface

The commands are in [Benchmark](../docs/internals/benchmark.md#interfaces). All runs used 5 daemons with a ring of 3 on a 32-vCPU AMD EPYC
virtual machine that other work shared, at load averages of 10 to 80. Each cell is one run, and repeated runs differed by up
to a factor of 2. "Before" also lacks unrelated changes to the ring.

## One client on a leaf

Microseconds per operation, at a quarter of the count and at the full count. No run had a fault, and the changes below made no
difference beyond the noise.

| Operation | Count | Rust shm | Rust socket | tokio shm | tokio socket | Python | asyncio | Command line |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Round trip agreed, 1 B | 1,000 | 419 / 407 | 483 / 437 | 432 / 364 | 383 / 459 | 433 / 430 | 471 / 466 | 633 / 667 |
| Round trip safe, 1 B | 1,000 | 684 / 703 | 873 / 840 | 676 / 669 | 841 / 815 | 795 / 784 | 801 / 801 | 933 / 1,434 |
| Round trip agreed, 1 MiB | 40 | 5,932 / 4,790 | 7,790 / 6,231 | 6,084 / 3,945 | 7,200 / 5,148 | 10,355 / 7,272 | 10,404 / 7,044 | 15,869 / 11,459 |
| Round trip safe, 1 MiB | 40 | 6,700 / 5,487 | 7,773 / 6,691 | 6,483 / 4,868 | 7,029 / 6,141 | 8,888 / 8,446 | 8,813 / 8,349 | 14,238 / 10,821 |
| Send agreed, 1 B | 400,000 | 0.69 / 0.42 | 2.6 / 2.4 | 0.62 / 0.39 | 2.6 / 2.7 | 5.1 / 5.1 | 5.8 / 4.9 | 0.95 / 0.59 |
| Send safe, 1 B | 400,000 | 0.79 / 0.76 | 1.8 / 1.7 | 0.93 / 0.93 | 2.7 / 2.6 | 4.6 / 4.3 | 5.4 / 4.6 | 0.88 / 0.84 |
| Send agreed, 1 MiB | 100 | 3,960 / 3,219 | 2,935 / 2,425 | 4,569 / 3,335 | 4,122 / 2,667 | 3,646 / 3,146 | 3,544 / 3,112 | 5,046 / 3,879 |
| Send safe, 1 MiB | 100 | 4,668 / 4,794 | 3,828 / 4,659 | 4,802 / 4,654 | 3,750 / 4,452 | 5,390 / 4,633 | 3,874 / 4,786 | 7,936 / 8,654 |
| Receive agreed, 1 B | 400,000 | 0.24 / 0.24 | 0.15 / 0.13 | 0.23 / 0.25 | 0.25 / 0.24 | 2.4 / 1.5 | 1.2 / 1.9 | 0.29 / 0.17 |
| Receive agreed, 1 MiB | 60 | 348 / 294 | 546 / 362 | 308 / 263 | 398 / 316 | 1,712 / 1,424 | 1,766 / 1,387 | 1,223 / 980 |
| Join, one group each | 10,000 | 2 / 1.9 | 3.5 / 3.6 | 2 / 1.6 | 3.3 / 3.3 | 24 / 16 | 17 / 16 | 7.4 / 2.4 |

## Many clients

Seconds before and after the changes in [Large fan-out](large-fan-out.md). S marks a suspension. A join or
leave goes to every member, so 4 times the members are 16 times the work.

| Members | Connect | Join | 1,000 messages of 1 B | Leave | Disconnect |
| --- | --- | --- | --- | --- | --- |
| 2,500 on all daemons, shm | 0.20 → 0.22 | 0.16 → 0.17 | 0.10 → 0.11 | 0.17 → 0.17 | 0.11 → 0.11 |
| 10,000 on all daemons, shm | 0.71 → 0.60 | 3.3 → 3.2 | 0.48 → 0.49 | 2.7 → 3.8 | 1.2 → 1.4 |
| 2,500 on all daemons, socket | 0.19 → 0.15 | 1.4 → 0.38 | 0.61 → 0.21 | 0.39 → 0.31 | 0.14 → 0.10 |
| 10,000 on all daemons, socket | 0.46 → 0.36 | 14 → 5.2 | 3.4 S → 0.78 | 7.2 → 5.4 | 1.6 → 1.2 |
| 1,250 on one leaf, shm | 0.28 → 0.20 | 0.31 → 0.86 | 0.39 → 0.93 | 0.25 → 0.76 | 0.10 → 0.15 |
| 5,000 on one leaf, shm | 0.73 → 0.66 | 6.5 S → 11 | 2.7 S → 3.1 | 4.5 S → 6.3 | 1.9 → 2.2 |
| 1,250 on one leaf, socket | 0.15 → 0.12 | 0.70 → 0.54 | 0.96 → 0.78 | 0.75 → 0.33 | 0.08 → 0.12 |
| 5,000 on one leaf, socket | 0.46 → 0.33 | 9.9 S → 8.0 | 2.2 S → 2.5 | 5.9 S → 6.6 | 0.26 → 1.9 |

| One sender at full speed, members on one leaf | Shared memory | Socket |
| --- | --- | --- |
| 80 messages of 1 MiB to 150 | 1.4 S → 1.5 | 4.7 S → 4.0 to 5.3 |
| 12 messages of 1 MiB to 1,000 | 10 → 10 | 4.3 S → 4.6 to 6.6 |
| 10,000 messages of 1 B to 2,000 | 4.9 S → 9.8 | 19 S → 9.7 |

- The rows "on all daemons", except 10,000 with shm, and those of 1 MiB precede the limit of one delivery per 150 ns. The first three "before" rows
  on one leaf had 2 reading processes instead of 5, which take fewer wake-ups.
- An earlier run of the socket cases with 5,000 and 2,000 members coincided with a load average of 106, and had 4 suspensions.
  The tables have the repetition, at a load average of 16 to 34.
- With 5,000 shared-memory members on one leaf, the longest round trip of an unrelated client on another leaf fell from 1,157 ms to
  2 ms during the joins. Where the unrelated client's own daemon has members that join or leave, it still waits behind their requests:
  2.2 to 3.7 s in the group of 10,000.
- 1 MiB to 1,000 shared-memory members costs 850 µs per copy, and to 150 members 124 µs. The copies exceed the receive budget,
  so their pages are freed and touched again for each message. That cost grows faster than the work. So does a mass
  disconnect, although its views reach almost nobody: each one scans the member list and counts against the admission rate.

## Many groups

Milliseconds, with the unrelated client's longest round trip in parentheses. Each client joins 10,000 groups.

| Step | 50,000, before | 200,000, before | 50,000, after | 200,000, after |
| --- | --- | --- | --- | --- |
| Join | 132 (99) | 847 (683) | 113 (84) | 497 (259) |
| One message to each | 58 (13) | 282 (20) | 50 (6) | 157 (16) |
| `ordercast groups` on a daemon with a fifth of them, including its wait between two samples | 573 (19) | 814 (86) | 546 (3) | 636 (3) |
| Replace a killed ring member | 254 (127) | 11,214 (748), 10 false suspensions, not replaced | 516 (143) | 755 (162) |
| Disconnect all | 57 (45) | 367 (280) | 38 (31) | 260 (243) |

A `groups` reply was built in one iteration. The loop now copies only the names at once, and encodes 128 KiB per iteration.

A learner decoded its snapshot in one step, and was suspended as silent. That cancelled the transfer, so the leader tried the next
leaf, until the cluster lost its quorum. Pausing the leader's sequencer during a stepwise encoding was rejected on paper, because it stalls
the cluster as long as one step does. Instead, the leader encodes a group when it reaches it or just before its first change, in chunks of 32 KiB. The
learner derives each connection's groups from the chunks. Retained items come from the live store, and a former member frees its
state in steps. The times after the change include a new delay of 300 ms before a transfer.

Three things still take one step, in proportion to their size: the copy of the group names, a rehash of the group table,
and the views for all groups of one connection or one daemon.

## Real client processes

One daemon and 150 clients, each with 2.5 sends and 25 deliveries per second as in `torvane.toml`. The ranges cover three
alternating runs of 10 s, at load averages of 15 to 22.

| Clients | p50, ms | p99, ms | p99.9, ms | Daemon, cores | Clients, cores |
| --- | --- | --- | --- | --- | --- |
| One generator process | 0.20-0.21 | 0.40-0.44 | 0.59-1.21 | 0.04-0.05 | 0.04 |
| 150 blocking processes | 0.36-0.39 | 0.63-0.74 | 0.90-2.20 | 0.09-0.10 | 0.16-0.17 |

The generator's latency is representative to within 0.3 ms at p99. Its CPU figures are not: with separate processes the daemon uses twice
as much, 13 µs more per delivery, and the clients four times as much. Each delivery then wakes a sleeping process, which is the likely cause.
At these rates, 60,000 real processes would need about 65 cores, so one machine can run the main job only with the generator.

`bench --generator-count 150` is no substitute. Each generator wakes 200 times per second for its timer, and they used 1.3 cores.

## After the group windows and the fragments

The same machine without other work, at 8151914, one run each. [Group windows](group-windows.md) and [Large fan-out](large-fan-out.md) have each change alone.
No run had an unintended suspension, reformation or eviction. The readers now load each cache line of a payload, and the sender shares the unrelated client's daemon.

Microseconds per operation, at a quarter of the count and at the full count:

| Operation | Count | Rust shm | Rust socket | tokio shm | tokio socket | Python | asyncio | Command line |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Round trip agreed, 1 B | 1,000 | 298 / 363 | 470 / 433 | 342 / 339 | 401 / 436 | 544 / 638 | 698 / 663 | 496 / 427 |
| Round trip safe, 1 B | 1,000 | 605 / 659 | 591 / 658 | 581 / 645 | 630 / 582 | 922 / 949 | 959 / 926 | 682 / 711 |
| Round trip agreed, 1 MiB | 40 | 6,292 / 4,089 | 7,546 / 5,014 | 7,490 / 5,208 | 6,750 / 5,749 | 10,381 / 9,472 | 10,321 / 9,325 | 9,846 / 7,291 |
| Round trip safe, 1 MiB | 40 | 6,830 / 5,446 | 6,626 / 6,652 | 8,263 / 5,104 | 7,727 / 6,629 | 12,177 / 8,935 | 13,610 / 11,007 | 11,285 / 8,198 |
| Send agreed, 1 B | 400,000 | 0.66 / 0.37 | 1.9 / 1.8 | 0.68 / 0.34 | 2.7 / 2.4 | 5.3 / 4.4 | 5.1 / 4.7 | 0.63 / 0.59 |
| Send safe, 1 B | 400,000 | 0.78 / 0.66 | 1.8 / 1.7 | 0.61 / 0.58 | 2.5 / 2.1 | 4.0 / 4.4 | 4.7 / 3.5 | 0.77 / 0.80 |
| Send agreed, 1 MiB | 100 | 2,889 / 2,471 | 3,002 / 2,695 | 2,764 / 3,051 | 2,858 / 2,797 | 3,317 / 2,704 | 3,600 / 2,894 | 3,456 / 2,534 |
| Send safe, 1 MiB | 100 | 3,518 / 3,746 | 4,235 / 4,059 | 3,604 / 3,515 | 5,133 / 4,442 | 5,997 / 3,978 | 5,942 / 5,076 | 3,741 / 3,198 |
| Receive agreed, 1 B | 400,000 | 0.19 / 0.17 | 0.22 / 0.17 | 0.20 / 0.21 | 0.22 / 0.21 | 2.2 / 1.7 | 2.0 / 1.4 | 0.17 / 0.30 |
| Receive agreed, 1 MiB | 60 | 341 / 233 | 301 / 346 | 302 / 251 | 376 / 427 | 2,322 / 1,149 | 1,067 / 1,556 | 2,104 / 1,532 |
| Join, one group each | 10,000 | 1.7 / 1.7 | 3.8 / 2.6 | 1.5 / 1.3 | 3.7 / 3.5 | 17 / 16 | 17 / 8.7 | 4.4 / 3.2 |

Python takes about four times as long as Rust to receive 1 MiB. Joining a list of fragments instead of growing a `bytearray` made its decoding slower (2.2-2.7 ms against 1.5-2.0), and was discarded.

Seconds, with the unrelated client's longest round trip in ms in parentheses:

| Members | Connect | Join | 1,000 messages of 1 B | Leave | Disconnect |
| --- | --- | --- | --- | --- | --- |
| 2,500 on all daemons, shm | 0.09 (0) | 0.10 (11) | 0.08 (19) | 0.08 (9) | 0.02 (8) |
| 10,000 on all daemons, shm | 0.41 (1) | 1.5 (62) | 0.31 (25) | 1.8 (71) | 0.11 (37) |
| 2,500 on all daemons, socket | 0.06 (0) | 0.15 (20) | 0.11 (23) | 0.12 (17) | 0.04 (9) |
| 10,000 on all daemons, socket | 0.28 (1) | 2.3 (99) | 0.47 (47) | 1.7 (66) | 0.32 (16) |
| 1,250 on one leaf, shm | 0.10 (1) | 0.14 (1) | 0.19 (12) | 0.12 (0) | 0.01 (0) |
| 5,000 on one leaf, shm | 0.42 (1) | 2.5 (0) | 0.78 (15) | 2.0 (2) | 0.08 (0) |
| 1,250 on one leaf, socket | 0.05 (0) | 0.33 (0) | 0.25 (25) | 0.15 (1) | 0.02 (0) |
| 5,000 on one leaf, socket | 0.19 (1) | 3.4 (0) | 1.2 (60) | 2.9 (1) | 0.12 (1) |

A disconnect costs 9 to 32 µs, and 1.2 to 2.2 times as much with four times the members.

| One sender, members on one leaf | Shared memory, µs per delivery | Socket |
| --- | --- | --- |
| 1 B to 500 | 0.15 (19) | 0.16 (29) |
| 1 B to 2,000 | 0.18 (38) | 0.17 (59) |
| 100 kB to 750 | 17 (152) | 39 (355) |
| 100 kB to 3,000 | 29 (964) | 39 (2,122) |
| 1 MiB to 150 | 101 (169) | 349 (185) |
| 1 MiB to 1,000 | 302 (954) | 530 (3,108) |

Fragments cost a second copy and a wake-up for each 64 KiB, so a shared-memory delivery still costs up to three times as much once the copies exceed half of the budget. It is 0.29 µs per kB in both such rows.

| Groups, ms | Join | One message to each | Replace a killed ring member | Disconnect all |
| --- | --- | --- | --- | --- |
| 50,000 | 115 (16) | 37 (3) | 506 (123) | 78 (83) |
| 200,000 | 552 (101) | 183 (5) | 921 (173) | 493 (140) |

The comparison with real client processes, in three alternating runs of 10 s:

| Clients | p50, ms | p99, ms | p99.9, ms | Daemon, cores | Clients, cores |
| --- | --- | --- | --- | --- | --- |
| One generator process | 0.20-0.29 | 0.52-2.8 | 0.67-5.1 | 0.04-0.06 | 0.04-0.06 |
| 150 blocking processes | 1.00-1.02 | 1.68-1.69 | 1.9-2.1 | 0.10 | 0.23 |

The generator's two high values had steal time, and its run without any gave the lowest. Against that run, separate processes add 0.8 ms at p50 and 1.2 ms at p99, where the earlier
comparison on a busy machine found 0.2 and 0.3 ms. The cause was the measurement. The client library rounds a timeout up to a millisecond, which a feature of another crate had hidden in this
program, so the processes sent late. The 0.1.0 program measured 0.48 / 0.85 ms against its own daemon and 0.46 / 0.88 against the current one. It now measures from the actual send, and gives 0.35 / 0.66 to 0.68 ms.

## The libraries after the bug fixes, against 19671fec

The programs that `measure_interfaces` runs for each library were started directly, with one daemon of b9697a47 on the same 2 cores, at a load average of about 80. C, Go, Java and TypeScript used `resume`. C stands for Rust, and tokio was not measured.
Each cell is the median of three alternating runs, before and after, in microseconds per agreed message of 1 byte. The client process's CPU time is in parentheses. It includes the start, Java's warm-up, and for "Receive" the sends of those messages.

| Library | Send, 200,000 | Receive, 400,000 | Round trip, 3,000 |
| --- | --- | --- | --- |
| c-shm | 0.844 → 0.881 (0.244 → 0.256) | 0.392 → 0.49 (0.57 → 0.625) | 200 → 139 (36.4 → 37.3) |
| c-socket | 3.55 → 5.72 (2.48 → 2.55) | 0.399 → 0.429 (2.39 → 2.68) | 69.7 → 54.3 (37.7 → 34.6) |
| python | 5.4 → 4.92 (6.19 → 6.05) | 3.53 → 2.76 (8.35 → 8.95) | 204 → 174 (149 → 149) |
| asyncio | 19.7 → 9.83 (7.66 → 5.61) | 2.36 → 4.62 (7.8 → 8.36) | 77.4 → 108 (111 → 127) |
| go | 4.9 → 5.87 (3.1 → 3.25) | 0.553 → 0.637 (4.16 → 4.07) | 53.9 → 60.6 (29.3 → 30.5) |
| java | 9.02 → 8.06 (14.6 → 13.3) | 1.14 → 1.19 (13 → 13) | 104 → 83.6 (662 → 745) |
| typescript | 6.57 → 6.53 (5.85 → 6.2) | 0.916 → 1.79 (6.75 → 8.48) | 172 → 194 (192 → 214) |

The elapsed times differ by up to a factor of 2 in both directions, so they show only the machine's load. Most CPU times are within 15% of the earlier ones, which three runs cannot separate from noise.
The exception that may be a cost is TypeScript's receive, with 26% more CPU time. Its cause was not measured. A resuming receive now reads the clock ([4020](bug-4020-backlog-delays-reconnection.md)).
