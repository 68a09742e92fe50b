# Batches on a host without an idle core

## Problem

One machine with 75 replicas carries 60,000 sends/s at a p99 of 50 to 69 ms, and 120,000 at 5 s. A smaller copy shows the same cliff: 90 daemons and 25 replicas with a ring of 3, on 6 cores, at 35,000 sends/s.

Its stages were short, and no backpressure applied. The followers sent 2,700 to 3,500 batches/s, which is their budget, and used every free core for that. They have a higher priority than leaves and clients, so the queue formed in those.
The [controller](link-clock.md) follows the 60th percentile of the channels' queueing delays, and most channels end at another replica. It saw 2 to 3 ms while the load generator was seconds late.
But a follower waited for a core 3 to 5 times as long as it ran. On 400 separate hosts that ratio is 0.4 to 0.9.

## Options

Each cell is one run of 3 s, on a machine whose other cores were overloaded. The same build varies by a factor of 5 between runs, because the load is at the edge.

| Variant | Agreed p99, ms | A follower's batches/s | All followers' cores |
| --- | --- | --- | --- |
| Before | 778, 2,376, 1,155, 232 | 2,730, 3,510, 3,490, 3,250 | 3.75 to 3.82 |
| Followers without a raised priority | 1,393 | 1,050 | 2.84. The members took the rest, and the followers lagged |
| The base interval is at least 2 ms for each unit of that ratio above 1, up to 4 ms, with wake-ups every 3 ms | 492, 434 | 2,290, 2,280 | 3.51, 3.70 |
| 4 ms for each unit, up to 8 ms, with wake-ups every 4 ms and batches every 25 ms | 159 | 1,820 | 3.32 |
| The same with batches every 17 ms, and at least half of the budget (chosen) | 83, 107 | 3,430, 2,660 | 3.19, 3.36 |

In the [host model](host-model.md)'s `contended` preset at 150,000 sends/s, the p99 was 92 / 158 ms before and 89 / 157 after, agreed / safe. That comparison includes other commits.

**Wrong guess: that the budget was the obstacle.** Dividing it by that ratio changed no count of batches, because the measured queue was short.

## The cost of each message

| Attempt | Result |
| --- | --- |
| The history compared each message's empty list of holders with `memcmp`. With AVX-512 that is a masked load from a dangling pointer | 2.6% of a member's samples without followers. The call is now skipped. Such a member had 11% more samples than that of 3ef1fb0, and a leaf 5% more |
| An upstream scanned all retained items for each origin's query about its copies | 3 to 4.5% of all daemons' samples in an overload of 400 daemons, and 0.4% in the small one. A page now ends at the position that all active daemons have acknowledged |
| Transparent huge pages, for half of the daemons of one run | At most 5% on a leaf and nothing on a follower, for 16 to 21 MiB more on each. Not kept |

Both gains are read from the profiles before the changes. The rest is flat: wake-ups of other cores 4 to 14%, copies 5%, checksums 2 to 5%, the allocator 4%, and no function of the protocol above 2.6%.

## The release against its predecessor

Each run had an otherwise idle virtual machine of 32 cores, new seeds, the checker, and a warm-up of 2 to 3 s. The builds alternated, and none had a violation. Each cell has the agreed p50 / p99 in ms of the three runs in their order, with the cores of steal time.
The last row is e6d4c50c with thin LTO, as are the [runs with faults](../docs/performance.md#faults). The others are eceacea3 with fat LTO, which still had the [members' backups push every column](busiest-hosts.md#a-ring-members-pushes).

| Workload | 3ef1fb0 | The release |
| --- | --- | --- |
| `torvane`, 8 s | 26 / 60 (5.1), 15 / 28 (1.1), 9.7 / 17 (0) | 118 / 285 (3.6), 14 / 27 (0.7), 12 / 20 (0.1) |
| 75 replicas, 60,000 sends/s, 6 s | 82 / 187 (2.9), 48 / 95 (0.5), 38 / 69 (0.1) | 28 / 52 (1.2), 22 / 41 (0.2), 20 / 37 (0) |
| 75 replicas, 120,000 sends/s, 6 s | 3,916 / 8,716 (3.6), 2,310 / 6,455 (0.2), 1,630 / 5,734 (0) | 1,196 / 3,473 (1.2), 301 / 1,810 (0), 385 / 2,441 (0) |
| `safe-heavy`, 4 s | 14 / 41 (6.4), 3.8 / 7.9 (0.4), 3.6 / 7.6 (0.1) | 8.3 / 20 (2.7), 3.6 / 6.7 (0.1), 4.0 / 7.6 (0.3) |
| The same with 27 replicas | 16 / 40 (1.3), 12 / 22 (0), 15 / 36 (0.4) | 9.5 / 19 (0.1), 10 / 20 (0.1), 17 / 60 (2.3) |

**Three targets are missed.** 120,000 sends/s with 75 replicas still fill the machine, with 28 to 29 cores of daemons, and the busiest follower at 2,400 to 2,900 batches/s.
Without followers the release is about 17% slower than 3ef1fb0 on a quiet machine, and far slower with steal time. Runs without the history collapsed too, so that is not the only cause. It was not traced.
The [lightly loaded cluster](idle-cost.md) used 3.6, 3.3 and 3.3 cores, against 7.5 to 8.0. Its earlier figure on a quiet machine was 3.6, so the fewer pings gain far less there than on the busy one.
