# Slow hosts among the followers

The score of [one-detector.md](one-detector.md) has replaced this.

## Problem

On 100 hosts at 150,000 sends/s, the p99 was 114 to 162 ms for agreed and 342 to 494 ms for safe messages, with medians of about 40 and 125 ms.
A few hosts with 40 to 165% of steal time set that tail. Every safe message waits for the slowest follower, and a follower handles several times the packets of a leaf.
[replicas.md](replicas.md) has the method.

## Options

| Signal | Result |
| --- | --- |
| The follower's lag on its feed | It existed. It demoted 0 to 2 followers per run, only once they were far behind |
| Steal time from the kernel | Not built. It misses a slow link, and protocol logic reads no files |
| The round trip to one peer | Not built. It cannot tell which end is slow |
| The delay of the first backup's answer, above its minimum | Chosen. The first of several answers does not depend on one slow peer, and the samples already exist |

A follower asks for its own demotion when that lateness exceeds twice the others' mean, plus a fiftieth of `suspicion_timeout`. The comparison keeps an overload of all hosts from demoting any.
At most a sixth of the replicas leave, and the other daemons of a slow host are not promoted in its place. Large batches give no samples, because they are late on every host.

## Result

With this rule, and the lease in rounds from the same build, three runs gave 100 / 213, 53 / 162 and 96 / 193 ms, with 2 to 7 demotions each. The two changes were not measured apart.

## Left open

- A slow ring member keeps its role by this rule.
- The backoff ends whether or not the host has recovered, so demotions recur: 11 in 70 s with 75 replicas on 100 hosts.
- The feeder's rule for [degraded feeds](follower-failures.md#degraded-replicas) overlaps with this one. The two should be one detector.

## False demotions on 400 hosts

With one daemon on each of 400 hosts of 2 cores, 496d874 accepted 90,000 of 150,000 sends/s with 75 replicas, and 119,000 with 150. It carried 100,000/s at 223 / 418 ms. Each run lasted 10 s.
In the first, two bursts demoted 53 and 62 followers within 0.1 s each, and 105 of 140 demoted followers had logged a mean of zero for the others. Refusals began before the first burst.

Reading gave two causes. A follower subtracted its current score from an older total, and each checked the limit of a sixth before any demotion was ordered.
d438893 ignores a mean of zero, and the sequencer enforces the limit. Four simulated schedules did not reproduce the simultaneous requests, so the test of the limit also passes without the sequencer's part.

With d438893, the first host of a further run accepted 370 of its 375 sends/s, at a mean latency of 370 to 750 ms, so the rate was still not held.
That run has no totals: the benchmark's final check did not end within a timeout of 160 s, as in one earlier run on 400 hosts. The cause is unknown.
