# Slow hosts among the followers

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
