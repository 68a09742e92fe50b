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
