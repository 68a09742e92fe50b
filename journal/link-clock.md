# One clock for each link

## Problem

On 400 hosts of 2 cores, a follower sent 8,200 batches/s at 40% of the load, and they nearly saturated its host's network thread. Streams, pushes, backups and feeds each had their own rule for the interval.
All four followed the daemon's read delay, which shows a wait for a CPU, but no queue in the kernel or the network.

The host model counts a follower's batches at 60,000 sends/s as follows. Its runs here have `--few-groups`, one seed, and 0.75 s each of warm-up and measurement. Differences below 10% are noise.

| Per second | Links | Bare acknowledgements | Streams | Feeds | Pings and other control | All | Agreed p50 / p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 4,519 | 2,098 | 1,294 | 419 | 476 | 8,806 | 112 / 413 |
| Without [the wait for pushes](extra-replica.md), whose acknowledgements were bare | | | | | | 5,830 | 51 / 100 |
| Also one controller | 2,307 | 224 | 747 | 403 | 599 | 4,283 | 50 / 87 |

## Design

**The signal.** A channel's round trips included the time for which the peer held its acknowledgement, which is the very interval to be controlled. So each datagram now returns the peer's timestamp, advanced by that time. It costs 4 bytes.

**The square root.** A step that costs `c` batches for each interval `T` adds a wait of `T / 2`. For a given sum of `c / T`, the sum of the waits is least with each `T` in proportion to the square root of `c`.
The former limits had been tuned separately, to 2.5 ms for a feed, 4 ms for 3 backups, and 16.7 ms for 43 streams. All three are within 10% of 2.5 ms times that root, so one base interval replaces them.

**The budget.** Jitter looks like a queue. A daemon that sends few batches cannot be the cause of one, so the base interval is limited by the excess over 3,000 batches/s.

## Options

These ran at 150,000 sends/s on `measured` hosts, with `speed_ratio = 1.3`, `steal_ratio = 0.17`, and a cost of 700 ns for each applied message. The base interval was at most 4 ms in them, and the steps' costs were lower by about as much.

| Replicas | Variant | Batches/s of a follower, of a member | Agreed p50 / p99 | Safe p99 |
| --- | --- | --- | --- | --- |
| 100 | A budget of 3,500 for channels alone | 4,582, 6,261 | 65 / 131 | 215 |
| 100 | A budget of 5,000 | 5,671, 6,971 | 67 / 144 | 245 |
| 100 | Batches leave by a timer, and not after their input | 4,764, 6,261 | 64 / 133 | 215 |
| 100 | All streams share one clock | 4,762, 6,384 | 61 / 124 | 208 |
| 100 | Pushes wait 1.5 times as long | 4,365, 6,431 | 59 / 115 | 194 |
| 100 | A base of at most 2.5 ms | 5,258, 6,189 | 62 / 130 | 220 |
| 100 | The same, and feeds twice as often | 5,568, 6,132 | 67 / 145 | 237 |
| 75 | Longer pushes, and a budget for channels alone | 4,272, 6,315 | 66 / 131 | 207 |
| 75 | Control messages count too | 3,900, 4,750 | 64 / 122 | 187 |
| 75 | Also a base of up to 6 ms, and shorter intervals for streams | 3,180, 4,291 | 67 / 122 | 196 |
| 75 | A base of up to 4 ms, and shorter intervals for streams and for the log's way down | 4,288, 5,269 | 60 / 114 | 185 |

The optimum is flat between 3,000 and 4,500 batches/s. A ring member's tokens must count, because it otherwise stays within the budget and sends its few clients' backups singly.

**Wrong guess: that the interval should be a multiple of the queueing delay,** as it was of the read delay. A round trip includes the time to apply a batch, which grows with the interval, so a multiple sustains itself.

| `cloud` hosts, 150,000 sends/s | Batches/s of a follower | Its daemon's cores | Agreed p50 / p99 |
| --- | --- | --- | --- |
| 3 times the delay | 5,378 | 0.64 | 24 / 35 |
| 1.6 times | 8,709 | 0.70 | 18 / 26 |
| The delay itself (chosen) | 14,562 | 0.80 | 12 / 16 |

**Wrong guess: that each stream should leave right after the feed's batch.** It gained nothing in the model. With one real member and 43 leaves on 4 cores, the leaves then woke together, and an acknowledgement took 2.9 ms instead of 1.0.
Streams therefore keep their shared clock, and only feeds and links follow their input. That saves 4% of a follower's batches, and the wake-ups of their timers.

**A mean over 32 samples** followed each safe message's burst to 43 leaves. At 15,000 sends/s without followers on `cloud` hosts, the p99 rose from 11.3 to 16.1 ms. With 256 samples and the smaller factor it was 11.7.

**Any mean** also let one leaf with a delay of 80 ms lengthen the intervals of its upstream's other leaves: their longest wait rose from 14 to 26 ms in `late_leaves`. The controller now tracks the 60th percentile, which is about the mean of an exponential distribution.

**An interval of half the shortest round trip even without a queue** changed nothing on `cloud` hosts, and was not kept.

**A faulty path has the most samples.** A leaf with random delays of up to 80 ms sent so many requests for repairs that it moved the percentile too. Each channel now gives one sample in 2 ms.

**Ring members answered most pings,** 1,330 per second each at the full load, because a replica keeps its peers and the members exist first. Above 36 followers, only followers are peers.

## Result

These have the full load on unchanged `measured` hosts with 100 replicas, and the other changes of the data path. Each cell has seeds 1 and 2.

| Base interval of at most | Batches/s of a median follower | Of the busiest | Of a member | Agreed p50 / p99 | Safe p99 |
| --- | --- | --- | --- | --- | --- |
| 2 ms (chosen) | 4,857, 4,793 | 6,221, 6,189 | 4,695, 4,723 | 46 / 92, 45 / 85 | 157, 144 |
| 2.7 ms | 4,248, 4,237 | 5,320, 5,364 | 4,353, 4,235 | 48 / 90, 49 / 95 | 148, 166 |

The limit has [since become 4 ms](busiest-hosts.md), which gains at higher rates.
The busiest follower misses the budget of 5,000 with both, and the longer interval gains no latency. A follower receives 4,600 batches/s, and a ring member 7,200, which is the next count to lower.

With 60 real daemons, 24 replicas and 12,000 sends/s on 4 cores, no function of a build without link-time optimization had 3% of the samples, and the kernel had 22%. The path for sending and receiving was therefore left as it is.

## Not built

- A backup's answer could wait for that link's next batch. By calculation that saves as many batches as a doubled interval, and adds as much delay.
- Datagrams of different kinds for one peer do not share a send. A follower's feeder, backups, leaves and ping peers are nearly always different daemons, and segmentation offload needs equal sizes.
