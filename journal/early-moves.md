# The daemons of a silent follower move before its suspension

## Problem

In `torvane-faults.toml` on 400 hosts, the longest wait was 1.0 s, and the target is 0.6 s. The partition of ten daemons and their crash were the worst.
The [host model](../docs/internals/host-model.md) `contended` has the same waits. Traces of every verdict, and of the daemons for which a safe message waits, gave these approximate phases in ms. Each run cuts off ten daemons at 150,000 sends/s.

| Phase | Seed 1: a relay and two followers | Seed 5: a member, two relays and two followers | Seed 4: a member, a relay and a follower |
| --- | --- | --- | --- |
| The ring stalls | 0 | 145 | 310, probably after an earlier stall of a member |
| Until the followers' suspension is ordered | 235 | 110 | 190 |
| The moved daemons catch up, or are found silent too | 250 | 300 | 600 |
| The safe round, and its backlog | 170 | 150 | 100 |
| The longest wait | 658 | 708 | 1,200 |

Jitter raises a follower's silence limit to 220 ms. Its leaves, and the followers that it feeds, got nothing for that long. Only then did they start to catch up, and only then did anybody measure their own silence.

## Options

| Option | Result |
| --- | --- |
| A shorter limit for a stream that a failure has opened | Rejected on paper. A zone's failure moves 200 leaves, so one of them would often be suspended for a stall |
| The feeder pings the daemons behind a silent follower, and requests their suspension | Rejected on paper. It overlaps the detections but not the catch-up, and one broken path would suspend several daemons |
| **Chosen:** those daemons move after 60 ms, and the follower keeps its role until its unchanged limit | Seed 1: 658 to 507. Seed 5: 708 to 697. Seed 4: 1,200 to 948 |
| **Also chosen:** during a fault, the loss of an upstream moves no other upstream's leaves | Seed 5: 697 to 691, which is no gain. It removed the move of a failed leaf whose silence had just reached its limit, but another failed leaf then set the wait |

**Wrong guess:** that the congestion window limited the orphans' catch-up to 1.6 times the load. A feed is exempt from the smaller window of a queueing path.

The record is `RelieveFollowers`, of protocol version 9. It makes the follower weak, so it needs no new state. The feeder requests it only if other daemons keep answering, and if the suspension is over 50 ms away. Without jitter or a stall of the ring, nothing changes.
A follower that has stalled before has a longer limit, and moves nobody before half of that.

**Cost.** A healthy follower that is silent for 60 ms has no leaves for 2 minutes, and its daemons catch up once. In the four traced runs of 3 s, only failed followers were relieved. Real hosts stall more, and that count is not measured there.

## Results

With the demotion budget and the offers of safe payloads, one run each on `contended` had these longest agreed / safe waits, in ms. No other daemon was suspended or demoted. Seeds 4 and 5 above still miss 600 ms.

| Fault | Seed | Wait |
| --- | --- | --- |
| Ten daemons are cut off | 1 | 505 / 528 |
| The same, with a member among them | 3 | 516 / 533 |
| Ten daemons crash | 2 | 407 / 472 |
| A member stops | 6 | 220 / 234 |

On 400 real hosts with 115 cores of steal time, one checked run had these. **It misses 600 ms** in five of the six faults, and no run compares the two builds on the same hosts.

| A follower pauses | A member pauses | It crashes | It stops | Ten are cut off | Ten crash |
| --- | --- | --- | --- | --- | --- |
| 817 / 838 | 563 / 655 | 1,090 / 1,300 | 377 / 400 | 678 / 703 | 596 / 628 |

A second without any fault had a p99 of 754 ms, and 25 followers were demoted as slow. The wait of the crash came 3 s after it, when another member with a core of steal time was excluded. The second of the crash itself had a p99 of 305 / 477.

## What stands in the way

- A member, a follower and one of its leaves that fail together still take three detections in series: 145, 80 and 220 ms. Each change then restarts the safe round, which takes 130 ms beside the views.
- A member's stall triples the token timeout for 3 s.
- A leaf can move to a follower that is itself catching up. In seed 4 that leaf was the last one, by 130 ms.

The waits after a short overload were not examined.

**Tests.** Both of `early_relief.rs` fail without the record. No test covers the second change.
