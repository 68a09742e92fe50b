# Flow control that is local and continuous

## Problem

On 400 hosts the ordered rate swung between a third and all of the load from second to second. One stream with a lag of 150 ms set a flag that stopped every intake, and the backlogs then left together.
A second flag, for an eighth of the daemons above 50 ms, shrank every window by a quarter each 25 ms, however small the excess. A window grew only when it was nearly full,
although a batch had at most an eighth of it, so one origin got about 18,000 sends/s.

## Design

The daemons' lags are merged as a histogram of 16 buckets, so that a quantile can be read from it. A batch occupies its intake's window until its position, and then for that delay.
The rate is thus the window divided by the whole queue, as in TCP, and falls without any decision. The window itself changes once per cycle, by half of the relative distance to a target delay, plus 3 KiB for each origin.

| Option | Result |
| --- | --- |
| The median delay | Not built. Every intake sends to every follower, so holding the median lets the slower half fall behind without a bound |
| The mean, or the root mean square, of the lags | Not built. In a cluster of 18 followers, one of them would hold all intakes at its own rate, at a lag too short for its demotion |
| A window as a function of the delay, without state | Not built. A stable loop allows one factor of e per 100 ms, and the windows span 16 KiB to 8 MiB |
| A budget in bytes, with no time at all | Not built. The bytes that 400 hosts need are 0.6 s on links of 160 Mbit/s. The timers that a queue trips scale with `suspicion_timeout`, so the target does too |
| Release a batch at the log's acknowledgements | Not built. That includes the way back to the ring, whose length without queues no replica knows |
| A quantile of the lags, added to the window's cycle | Chosen |

These runs have the preset `measured`, 100 hosts with 24 replicas, and 200,000 sends/s offered. Each is one seed of 2 + 3 s. All but the first also lack the wait for pushes.

| Rule | Ordered per second | In successive quarters of a second | Fetches/s |
| --- | --- | --- | --- |
| The two flags | 95,000 | 51,000 to 146,000 | 7,063 |
| The lag of an eighth of the daemons | 107,000 | 94,000 to 120,000 | 10,792 |
| A sixteenth (chosen at first) | 110,000 | 101,000 to 121,000 | 56 |
| A 32nd | 109,000 | 90,000 to 120,000 | 2,461 |
| An eighth, and half the target delay | 111,000 | 94,000 to 126,000 | 1,774 |
| An eighth, and the intake's own queue counts a quarter instead of half | 100,000 | 79,000 to 118,000 | 12,613 |

By itself, on 400 hosts with 150,000 offered for 1.5 + 1.5 s, the rule ordered 112,000 sends/s instead of 107,000. The quarters of a second had 103,000 to 125,000 instead of 64,000 to 143,000.
**Wrong guess:** that the swings cost much of the rate. The slowest followers set it either way. Without the wait for pushes the same run orders 135,000, and twice the target delay adds nothing.

A ring without followers still stops at a delay of 50 ms. Its signal returns within one rotation, and its window is shared, so no burst follows.

## Overload of equal links

`replicas::overload` offers twice the highest rate of 1,200 sends/s for 10 s, on links of 40 Mbit/s, and then 900 for 6 s. Each row adds to the previous one. All but the first have four seeds.

| Rule | Ordered per second | Lowest quarter of a second | Demotions | Refused afterwards, of 5,400 |
| --- | --- | --- | --- | --- |
| The two flags, one seed | 1,490 | 804 | Not counted | 2,816 |
| The new window, and the send buffer's rule below | 970 to 1,130 | 652 | 17 to 19 | 310 to 2,460 |
| A follower that sends about the median may queue while most replicas do, as a member could before | 1,470 to 1,500 | 1,308 | 0 to 14 | 14 to 162 |
| The longer of the cluster's delay and the intake's own counts, instead of their sum (chosen) | 1,440 to 1,460 | 1,176 | 0 | 10 to 44 |

**Wrong guess:** that a steady queue is harmless. The flags had drained every link twice a second. With a standing queue, the fullest link's follower was demoted as slow, and then the next one, and each demotion added fetches and a snapshot.
The sum of the delays counted that link's queue twice for its own intake, which then got less than its usual load while the others drained their backlogs.
Half the target of 100 ms changed nothing here. Without the sum, 100 ms lengthened the queues of slow hosts, so it is now 75. Three times the increment, or counting a quarter of the own queue, brought the demotions back.

## On 400 real hosts

A run at 150,000 sends/s had hosts with far more steal time than the model. Records waited 1.4 s at the 99th percentile in their intakes, although the backups took 38 ms and the ordering 235. The daemons' own metrics showed three causes.

| Cause | Evidence | Change |
| --- | --- | --- |
| One member's lag slowed every intake | With 140 replicas, one member was behind for 75% of the time, also at a fraction of the rate. Members feed the learners too | With followers, the second longest lag counts. The quantile is an eighth again, because one member feeds a ninth of the daemons |
| A slow feed closed its follower's window | Its ordering took 250 to 300 ms while its backups answered in 10 to 50. Its own rate could not shorten that | The queue at the backups counts fully, and that until the position a quarter |
| The initial joins | Commits took 1.2 s on several members, and 8 followers were demoted as lagging. A window of bytes admits thousands of joins | Their estimated deliveries occupy the window too, as on a ring without followers |

**Wrong guess:** that a member's lag always follows the rate. These changes have not run on real hosts.
In the model, with `cpu.steal_ratio=0.3`, `cpu.steal_spread=0.7` and `cpu.max_stall_us=150000`, one seed of 1.5 + 2 s had a mean wait in the intakes of 63 ms instead of 127, and an agreed p99 of 847 ms instead of 1,090.
That run also had later changes of the roles, and 38,000 fetches/s instead of 14,000, with 17 demotions instead of 5.

## Fetches

A replica fetched a payload 25 ms after its item, although the push was only queued behind others. Each push has the position at which its batch was taken, and a link is in order.
So the fetch now waits while pushes keep arriving from a holder and all precede the item. That needs no further message.
The remaining fetches follow a leaf's move, for the payloads that were pushed to its previous upstream.

Requests for ranges were not built. A request has about 30 bytes and shares a batch with the others, so the payloads are the whole cost. A replica requests at most 2 MiB of them at once.

## The send buffer after an overload

Once a request was 5 s old, the limit fell to 128 KiB. A daemon with a backlog of 3 MB then refused everything, its usual load too, until that backlog had left.
The limit now starts at the backlog and falls by a 16th of the ordered bytes. Only a load above 94% of the daemon's rate is refused. The cost is a longer recovery, because the usual load competes with the backlog.

## Distant ring members

`workloads/shapes/regions.toml` ordered 6,300 sends/s in the simulator at a round trip of 26 ms. These runs have the preset `cloud`.

| Further change | At 26 ms, of 60,000 | At 60 ms, of 30,000 |
| --- | --- | --- |
| The token's timeout can exceed 20 ms, so that it gives a round-trip sample. Visits grow with the hop | 33,000, with drops and reformations | 19,000 |
| The same with the receive buffer of a default kernel, 2.8 MB | 21,000 | 10,000 |
| That buffer bounds only each 20 ms of a rotation, and the pacer's bursts are rounded down | 33,000 | 23,000 |
| The token may queue for two round trips instead of 20 ms before a visit shrinks | All, after 4 s | All, after 5 s |
| The first sample needs no backoff, and the least visit scales too | All, after 2 s | All, after 2 s |

**Wrong guess:** that the missing sample was the only cause. A large visit delays the successor's acknowledgement by its own transfer, which the limit took for a full link.

## Weak uplinks

With a quarter of 400 uplinks at 250 Mbit/s, one seed on each of `cloud` and `measured` reached 150,000 sends/s within 3 s, and never fell below 104,000. That took 11 and 18 demotions.
On `cloud` the backlog had drained after 4 s. On `measured` the agreed p99 was still 960 ms from 4 to 5.5 s.

## Real daemons

All daemons and the generator shared 4 cores of a machine with other work, and the build had no LTO and preceded the changes for overload. Each figure is one run.

| Workload | Before | After | Remark |
| --- | --- | --- | --- |
| `hot-origin.toml`, 60,000 offered | 29,600 | 34,900 and 36,600, and 12,000 to 14,000 on a busy machine | The 4 cores were nearly full, and the intake's window held records 1.5% of the time |
| The same with 20 daemons, 12 replicas and a ring of 3 | 26,700 to 59,900 | 42,000 to 59,600 | Both follow the machine's other load |
| `regions.toml` at 26 ms, 45,000 offered | 3,100 | All | A median of 655 ms, on a busy machine |
| At 26 ms, 60,000 offered | | 35,000 to 54,000 | `cluster_lag` held 43 to 48% of the time, and one run had a suspension |
| At 60 ms, 30,000 offered | | All | 358 / 725 ms |

The limit there was CPU time. On an idle machine of 32 cores, 8e80c272 accepted all sends of the three workloads at their [full rates](../docs/performance.md#skew-distance-and-size).
