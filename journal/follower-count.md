# The number of followers, and their tree

## Problem

The default of 75 replicas rested on one run of 20 s on 100 hosts. A follower's streams and pushes divide by the number of followers, but the log does not, and each further one adds links, and so batches.

## Method

The example `load` with `--few-groups`, 400 hosts and seed 1. Runs on `measured` have 1 s of warm-up and 0.75 to 1 s measured, and those on `cloud` about half of that. Latencies are p50 / p99 in ms, of agreed messages. One run shows no difference under 15%.

## The number

With the data path of 0.2.0, more followers were worse on `measured`, because each link had its own batches.

| Replicas | `measured`: ordered of 150,000 | `cloud`: ordered of 300,000 |
| --- | --- | --- |
| 75 | 105,000 | 218,000 |
| 110 | 106,000 | 252,000 |
| 140 | 84,000 | 263,000 |
| 170 | 79,000 | 258,000 |
| 200 | 62,000 | |

So the default was left alone until the batches were paced, the pushes no longer awaited, and the [roles on the best hosts](host-scores.md). Then every row carried its load.

| Replicas | `measured`, 150,000 | A median follower's Mbit/s out | `measured`, 200,000 | `cloud`, 300,000 |
| --- | --- | --- | --- | --- |
| 60 | 64 / 121 | 474 | | |
| 75 | 58 / 117 | 360 | 82 / 176 | 56 / 157 |
| 100 or 110 | 59 / 125 | 285 | 77 / 190 | 40 / 121 |
| 125 or 150 | 60 / 117 | 228 | 77 / 158 | 31 / 111 |

**Wrong guess:** that the number would matter. At the reference load it hardly does: what the backups gain (14 to 10 ms), the ordering loses (27 to 36 ms), because the members handle more reports and records.
The default is now a quarter of the hosts, from 75 to 150. It gives room for higher rates and weak links, and leaves three candidates for each role. A number that follows the load was not built: no row gains enough to pay for its snapshots.

## The tree

| Feeds of a member, with 75 replicas at 150,000 | Latency | Fetches/s |
| --- | --- | --- |
| 2 | 63 / 141 | 2,920 |
| 3, two runs | 63-67 / 151-155 | 1,216-3,524 |
| 4 | 58-61 / 117-121 | 39-253 |

Fewer feeds relieve the members, but the relays then fall behind. Eight, which needs no relay, raised the p99 at 60,000 sends/s from 92 to 108 ms. It stays at 4, and a follower now prefers a feeder in its failure domain.

## The leaves

With 150 replicas on `cloud`, the busiest follower sent 752 Mbit/s and the median one 338. Followers arrive in rounds, and each kept its share rounded up, with one feed for free. So the last round got no leaves.
That tolerance was meant for the replacement of one follower, and before there are clients it now applies only while no more than one share is misplaced. A relayed feed counts as one leaf instead of one and a half: it is 65 Mbit/s out, and a leaf is 37 in and 37 out.

## On real hosts

On 400 hosts with much steal time, 100 replicas accepted the whole load, and 140 refused 15% of it, in one run each. The second had lost 15 followers as lagging before the load began, so that may not be the effect of the number.
