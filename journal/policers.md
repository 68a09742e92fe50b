# A policer on a host's packets

This design is commit 8b9a42b8. It is reverted, because of [bug 2191](bug-2191-rate-limit-slows-healthy-leaves.md).

## Problem

A policer drops the packets beyond a rate, and has no queue. A channel's least congestion window is 16 KiB for each round trip, which is 30,000 datagrams/s at 0.4 ms. So a sender hardly backed off, and repeated what was dropped.

The simulator ran 12 hosts at 2,000 sends/s, where a leaf uses 1,600 datagrams/s each way. Each cell has the percentage of the policed datagrams that were dropped, from 1 s to 3 s after the start, before and after the change.

| Rate, burst | Leaf, inbound | Leaf, outbound | Follower, inbound | Follower, outbound |
| --- | --- | --- | --- | --- |
| 200, 5 | 80, 3 | 90, 2 | 81, **30** | 89, 2 |
| 500, 5 | 70, 3 | 79, 3 | 74, 3 | 75, 3 |
| 500, 50 | 71, 3 | 78, 3 | 62, 14 | 71, 10 |
| 1,000, 50 | 54, 3 | 56, 5 | 77, 9 | 50, 6 |

The follower became a leaf in each run. The cause of the 30% was not traced. No real policer was run. The table precedes the last correction below, after which only the six cases of `policers.rs` were repeated.

## Options

| Option | Result |
| --- | --- |
| A smaller least window | Not built. One datagram for each round trip is still 2,500 per second |
| A rate that falls with every loss | Not built. Random loss of 15% would reduce a channel to the least rate |
| Limit the rate to what has arrived, and keep that only if the loss falls | Chosen. It needs the loss of acknowledgements too, so each datagram states how much has arrived, in 2 bytes |

With the limit, acknowledgements and small messages share datagrams. Most of these leaves therefore stay active.

## What failed

| Version | Result | Cause |
| --- | --- | --- |
| Each request for missing data may repeat two segments despite the limit | Up to 87% dropped | Requests arrive once per round trip. Repairs now obey the limit, with a larger burst than new data |
| The first period under a limit decides whether it helps | Up to 85% dropped | It included the answers to the last unlimited burst, so the loss looked random. A period now starts 12 datagrams later, and its loss is compared with the previous one |
| The last round trip of a period decides whether the path has a queue | A leaf with random delays of up to 80 ms did not resume within 2 s, and an overload of equal links suspended a daemon | Both probably got a limit. Most round trips of a period must now be short |
| The growth doubles with each period without a loss | 76% dropped in one period | A burst of 50 hides the excess for several periods |

## Headers

A channel's header now has 79 of a datagram's 1,424 bytes. Only streams use 25 of them, so a second layout would save 1.9% of the bytes between replicas, and about 1% of a follower's. That was not built.
