# The independent check

## Problem

The benchmark's checker and the simulator share one reading of the guarantees, so a wrong assumption there could hide a violation.
`crates/audit` was written from the guarantees and the client documents, without reading either. It had to check 1.5 million
deliveries/s, for 30 minutes on separate hosts, with histories of under 64 MiB.

## Options

| Option | Result |
| --- | --- |
| Record every delivery | Built, and used for the small runs. It takes 7 bytes per delivery after zstd, so 30 minutes at full load would take 19 GB |
| A digest per membership and interval (not built) | 160,000 memberships and 60 intervals are 10 million records, and joins and crashes cut the intervals at different positions |
| Record a few clients beside the benchmark's load (not built) | It would check under 1% of the traffic, and a rare race would be missed |
| Each payload echoes the sender's last four events of the group, and each recipient compares them with its own last 16 | Chosen. It checks all traffic in constant memory, with 2.7 comparisons per delivery. It cannot see a non-member's message that nobody gets, or a group's last events, so some groups are also recorded in full |

## Wrong guesses

Some early runs reported violations that were the check's own faults. They also show that the checks fail on real processes.

| Report | Cause | Change |
| --- | --- | --- |
| 301 `SafeDelivery` and 4,618 `MinorityIsSilent`, in two runs at the same instant | The shell that had started them exited during a pause, so the kernel sent SIGHUP and SIGCONT to the orphaned process group. The daemons' logs show the reload | None. Run it in the foreground or under `setsid` |
| 2,257 `SafeDelivery` and 6,514 `MinorityIsSilent` with overlapping faults | One target of a partition was restarting and got no rules, so it connected the two sides | Those two checks, and the disconnect deadline, apply only to a partition that all its targets joined. Incomplete ones still run, under all other checks. The seed then passed |
| 106 `Removal`, with 5 of 9 ring members cut off for 12 s | They removed the other 10 daemons from the old generation, which is right. The check required a fault on the removed daemon | It accepts that once a majority has been cut off for `removal_timeout`. The same history then passed |
| 6 `Drain` at full load | An agent that lagged closed connections after the end of the load, and did not reopen them | It reopens them |

## One machine

32 virtual AMD EPYC cores, shared with builds and other tests. Each run is `audit run crates/audit/scenarios/NAME.toml DIRECTORY --set seed=N`.

| Scenario | Commit | Seeds | Faults | Accepted sends/s | Deliveries | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `small` | 3159d4d, 4b5e969, 02edefd | 1, 2, 3 | 12 each | 1,950 | 4.4 million | None |
| `overlapping`, 95 s | bfe8843 | 2 to 5 | 164 | 2,600 | 8.0 million | None |
| `overlapping`, `ring_size` 15, 3 and 9 | 49da0b6 | 11, 12, 15 | 120 | 2,200 to 2,800 | 6.8 million | None |
| `majority` | 45a029b | 1 | 7, giving 6 generations | 1,435 | 1.7 million | None |
| `majority`, `ring_size` 5 and 9 | 49da0b6 | 13, 14 | 14, giving 9 generations | 1,500 | 3.6 million | None, apart from the 106 above |
| `full`, overloaded machine | 3159d4d | 101 | 12 | 64,265 | 46 million | 65 `Liveness`, 1 `PauseIsContained`, and the 6 `Drain` above |
| `full`, overloaded machine | 155a28c | 101 | 13 | 79,788 | 63 million | 155 `Liveness`, 1 `PauseIsContained` |
| `full` | bfe8843 | 102 | 12 | 144,353 | 115 million | 1 `Liveness`: 214 refusals in the first second of the load |
| `full` | 96ad419 | 103 | 13 | 146,527 | 117 million | None |

In the two overloaded runs, builds and simulations competed for the cores, and the cluster refused half of the sends. One pause there also suspended 10 and 1
healthy daemons. Order, gaps, views and disconnects were right in all runs.

The last run offered 150,000 sends/s, of which 2.7% were refused around faults. These are its latencies between unaffected daemons, agreed and safe together, in ms.
They include payloads of up to 1 MiB and the sends behind them.

| Fault | p99 | Maximum |
| --- | --- | --- |
| Pause of a leaf (twice) | 63, 70 | 192, 173 |
| SIGTERM of a ring member | 101 | 174 |
| Pause of a ring member | 378 | 703 |
| Crash of 25 daemons, with 1 ring member | 319 | 646 |
| Crash of 4 ring members (twice) | 665, 631 | 1,186, 849 |
| Partition of 4 ring members | 874 | 1,484 |
| 15% loss on a ring member | 1,104 | 1,646 |

## The first 30 minutes on 20 hosts

`hosts.toml`, seed 501, commit 27f1ad8, which precedes the last changes to the core. 400 daemons and 60,000 clients ran on 20 virtual machines of 8 cores. Their traffic passed through
tunnels that use those cores, with a round trip of at least 3 ms, and their speeds vary. The rate of 49,000 sends/s is 70% of the 70,000 that the benchmark held on such hosts.

| Figure | Value |
| --- | --- |
| Faults | 165: 50 pauses, 29 crashes, 12 stops, 30 two-way and 28 one-way partitions, 16 lossy links |
| Of those, applied outside the agents, to whole hosts at fixed times | 25, among them 6 power losses. The other 140 came from the seed |
| Monitored | 87.7 million accepted sends, 347,671 refused, 991 million deliveries, 251 million views |
| Recorded | 438,247 sends and 2.3 million deliveries, in 37 MB |
| Violations of order, gaps, loss, views, safe delivery or disconnect causes | None, in one generation |
| `Liveness` | 99. The five that the report lists are refusals 4 to 9 s after two partitions in a row. The check allows 3 s, and the guarantees 20 s. The others were not examined |
| `PauseIsContained` | 1: a leaf's pause coincided with the promotion that replaced a ring member, 16 s after that member's own pause |
| Longest latency between unaffected daemons, per fault | Median 452 ms, 90th percentile 1,049 ms, maximum 4,088 ms |

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
| --- | --- | --- | --- | --- | --- | --- |
| Median RSS of the 213 processes that ran throughout, MiB | 14.6 | 16.6 | 18.2 | 18.0 | 18.0 | 18.1 |
| Highest RSS of any daemon, MiB | 210 | 217 | 236 | 231 | 274 | 354 |
| Median descriptor count | 421 | 421 | 421 | 421 | 421 | 421 |
| Highest descriptor count | 421 | 421 | 422 | 422 | 421 | 421 |

Descriptors are flat, and so is the median RSS after 10 minutes. Three things rose, for [one reason](#the-causes): the highest RSS, which was in a restarted process at the end; the median latency per minute,
from 31-43 ms in the first 10 minutes to 38-60 ms in the last 10; and the time to replace a ring member, which reached 10 to 16 s several times in the last 4 minutes.

## The causes

Shorter runs of `hosts.toml` on 20 hosts of 6 cores reproduced all of it. Beside the agents, each host sampled its daemons' metrics every second, and sent a bare
UDP probe to every other host, to tell the network's delays from the protocol's. No run had a safety violation.

| Commit | Seed | Sends/s | Load, s | Faults | Time to a complete ring | Highest RSS, MiB | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1e2f937 | 601 | 49,000 | 720 | 62 | 0.3 to 2.9 s, or else 55 to 298 s, over further faults | 362 | 182 `Liveness` |
| 87477ff | 601 | 63,000 | 330 | 26 | 0.3 to 2.4 s | 257 | 2 `Liveness`, 1 `HealthyIsActive` |
| 1ad902f | 602 | 63,000 | 400 | 36 | 0.2 to 2.5 s, once 7.3 s | 317 | None |
| c39ab70 | 603 | 63,000 | 640 | 51 | 0.2 to 1.7 s, once 7.2 s | 305 | 13 `HealthyIsActive` within 0.4 s, while the probe showed outages of 0.5 to 1.0 s between the same hosts |

| Symptom | Evidence | Cause |
| --- | --- | --- |
| Slow replacement, 180 of the 182 refusal reports, rising latency | With 3 or 4 learners, the leader sent 1.9 to 2.5 Gbit/s and the other members 1.0. Each learner received 200 to 400 Mbit/s, and the log had 280. The leader retransmitted 26,000 to 31,000 datagrams/s, and its host dropped none | The leader sent each learner the whole log, over a channel whose receiver had no round-trip sample and requested delayed data again. Learners trailed the log for minutes, and the leader's leaves lagged |
| The highest RSS | It was the leader's, with 140 to 160 MB of log. Former members fell to 6-49 MiB of anonymous memory | The log that the leader kept for those learners. No leak |
| Refusals for 3.5 s after a host's restart | Only the restarted daemons refused. The window was full while the members sent less than usual | The 3,000 clients' joins counted 48 bytes per recipient against the window, 71 MB by estimate. They now count 16 |
| A healthy leaf suspended during a replacement | It shared a host with a learner. The leader retransmitted 66,000 entry datagrams in 2 s | Probably the learner's repeated requests, of up to 1.9 MB each, filled the queue to that host. They are now limited |
| 7.3 s to replace a member on a lossy host | Three learners in a row were on that host | The demotion made its failure domain the least represented |

The first guess for the rising RSS was a leak that grew with the number of reformations. A member's anonymous memory does keep a high-water mark: 52 to 63 MiB when new,
100 to 115 after a minute, and 145 to 165 after congestion, with 4 MiB of log and items. It did not grow further.

## The check of 85dc096

### One machine

| Scenario | Commit | Seed | Faults | Accepted sends/s | Deliveries | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `full` | 8151914 | 701 | 11 | 122,087 | 95 million | **58,895 `DisconnectCause`, 1,048 `Liveness`** |
| `full` | 85dc096 | 701 | 13 | 149,934 | 120 million | None |
| `full` | 85dc096 | 705 | 13 | 149,973 | 119 million | None |
| `namespaces` | 8151914 | 702 | 12 | 1,929 | 1.4 million | None |
| `namespaces` | 85dc096 | 706 | 12 | 1,952 | 1.4 million | None |

In the failed run, the ring still had 8 members 5 s after a pause. The next fault killed 4 of them, so the generation ended and every client got `no_quorum`.
Nothing was misordered or lost. 85dc096 lets a learner repair its gaps from the leader, and with the same seed the ring was complete again within 0.2 to 1.5 s.

The longest latency between unaffected daemons in the two passing `full` runs, in ms, with payloads of up to 1 MiB:

| Leaf paused | Ring member stopped | Ring member paused | 2 members cut off one way | 15% loss | 25 daemons killed | 4 members partitioned | 4 members killed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 136, 155 | 80, 97 | 232 to 310 | 256 to 293 | 317 to 378 | 342, 353 | 275, 758 | 645, 660 |

### 30 minutes on 20 hosts

`hosts.toml`, seed 704, commit 85dc096, on 20 hosts of 6 cores, at 70,000 sends/s. That is 70% of [the rate held there](several-hosts.md#the-window-was-the-limit).
**The check reported 17 violations, so the run did not pass.** None was of order, gaps, loss, views, safe delivery or disconnect causes.

| Figure | Value |
| --- | --- |
| Faults | 165: 47 pauses, 30 crashes, 13 stops, 30 two-way and 30 one-way partitions, 15 lossy links |
| Of those, applied outside the agents | 21, among them 6 power losses |
| Monitored | 125.4 million accepted sends, 461,927 refused, 1,424 million deliveries, 189 million views, in one generation |
| Time to a complete ring | 0.2 to 2.1 s |
| Median latency per minute | 36 to 67 ms, without a trend |
| Longest latency between unaffected daemons, per fault | Median 486 ms, 90th percentile 748 ms, maximum 1,697 ms |

| Violations | What happened | Assessment |
| --- | --- | --- |
| 14 `Liveness` | 521 refusals, 3 to 5 s after two overlapping partitions of 40 daemons each. The members' backlogs drained slowly, at a rotation of 35 ms and with hardly a throttled visit | Real. It misses the check's 3 s, and meets the guaranteed 20 s |
| 2 `HealthyIsActive` | Two leaves on a learner's host were suspended for 0.5 s as its transfer began. The probe from one ring member's host to that host was 0.34 s late | Real. Whether the transfer or the network caused the delay is unknown |
| 1 `MinorityIsSilent` | A message counted as sent 113 ms after a partition began, and was delivered inside it | A false alarm. The recipient recorded it 1 ms after the partition began, and 112 ms *before* the sender recorded the send. The hosts' clocks had drifted beyond `clock_error_ms`, 100, which was left unchanged |

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
| --- | --- | --- | --- | --- | --- | --- |
| Median RSS of the 190 processes that ran throughout, MiB | 15.8 | 17.7 | 18.2 | 18.4 | 18.8 | 19.4 |
| Highest RSS of any daemon, MiB | 287 | 358 | 208 | 214 | 227 | 353 |
| Median descriptor count | 422 | 422 | 422 | 422 | 422 | 422 |
| Highest descriptor count | 422 | 423 | 422 | 422 | 422 | 423 |

The RSS peaks are ring members that retained 57 to 106 MB for suspended daemons. The median passes `FlatResources`, but still rose by 1.2 MiB in the last 20 minutes.
The guess that former members caused that was wrong; [memory-retention.md](memory-retention.md) has the cause. The metrics listener adds one descriptor to the first run's count.

## The causes of those 17 violations

### One clock

In seed 704 the hosts' clocks came to differ by 170 ms, so no fixed `clock_error_ms` suits a long run.

| Option | Result |
| --- | --- |
| A larger `clock_error_ms` | Rejected. It shortens the checked part of every fault |
| Measure the offsets, and correct the histories afterwards (not built) | The agents would still begin one partition at different times |
| A time daemon on each host (not built) | The check could not tell whether it had worked |
| Each agent follows the first host's clock, by 10 UDP exchanges per second | Chosen. It corrects only the difference that an exchange proves, so a delayed datagram moves no clock. `ClockAgreement` fails a run whose clock was off by 25 ms or unconfirmed for 10 s. No limit changed |

The first version began after any one exchange. On 400 hosts the first datagram can be slow, and the next correction was reported, 98 and 130 times, all within 2 s of the start.
An agent now begins only after an exchange within the bound.

### Refusals and healthy leaves

Two concentrated fault lists reproduced both in 150 s, on 20 hosts of 6 cores at 70,000 sends/s. *Partitions* (seed 801) has 18 overlapping partitions of 2 or 3 hosts and crashes of 2 ring members.
*Replacements* (seed 802) has 45 or 46 stops and partitions of a ring member and pauses of a host. Most builds also logged the state behind each suspension. Each row is one run.

| Hosts | Code | List | Refused sends | `Liveness` | `HealthyIsActive` |
| --- | --- | --- | --- | --- | --- |
| A | b631d78 | Partitions | 816,000 | 8 | 0 |
| A | The same again | Partitions | 381,000 | 0 | 0 |
| A | With the whole window growth up to a rotation of 67 ms, instead of 33 | Partitions | 653,000 | 2 | 3 |
| A | 8483f55 | Replacements | 278,000 | 0 | 4 |
| B | ae78433: a draining backlog gets the whole send buffer, known queueing is no silence, fewer repeated retransmissions | Replacements | 90,000 | 0 | 2 |
| B | ae78433 | Partitions | 387,000 | 0 | 2 |
| B | d94d269: an allowance while there is a learner | Replacements | 182,000 | 0 | 0 |
| B | 2b2abc6: that allowance after any burst | Partitions | 356,000 | 24 | 0 |
| B | e69a0cc, with 640 KiB of growth up to 67 ms | Partitions | 345,000 | 0 | 0 |

The first two rows show how much the draw of ring members matters, so one clean run proves little. The mechanisms below were observed directly.

| Symptom | Evidence | Cause |
| --- | --- | --- |
| Refusals after a fault | The refusing daemons held 131 KB, the lower send limit. In seed 704 and one repetition, they refused at a burst that was probably a safe message of 1 MiB | A fault fills every daemon to exactly that limit, and the backlog then drains for seconds without room for a burst |
| A slow drain, with loss | 4 of the 20 hosts A saturated at 900 to 950 Mbit/s, with half of their cores idle, and dropped up to 20,000 packets/s from their queues. The load alone needs 830 to 900 | The slowest member's link |
| A slow drain, without loss | The log grew by 421 to 448 Mbit/s against a load of 425, with no drop or throttled visit, at rotations of 35 to 36 ms. At 33.9 ms it grew by 515 | The window lost all its growth above 33 ms, on a ring that took 35 ms without any backlog |
| Healthy leaves suspended as silent | In all 8 logged cases the upstream had heard the leaf within 20 ms, and had 130 to 260 KB in flight. The probe between the two hosts was 85 to 203 ms late. In 7 cases the leaf shared a host with a learner | A burst delayed the data on one path for longer than the silence limit, and an acknowledgement that does not advance counted as silence |
| Those delays grew | The leader retransmitted 9,000 to 16,000 stream datagrams/s, once while its host dropped 189 in all | A leaf repeats a request every 20 ms, and each was answered in full behind a queue of 100 ms |

Two guesses were half wrong. The first blamed only the window, and the whole growth then tripled the dropped packets, from 0.5 to 1.6 million, without a faster drain. The second blamed only the links,
until the run with 24 violations showed the window again. With 2 ms of added jitter and 110,000 sends/s offered, the smaller growth raised the accepted rate from 56,000-61,000 to 71,000-74,000 (two runs each).

## The check of 2dd933f

| Scenario | Commit | Seed | Faults | Accepted sends/s | Deliveries | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `full` | 2b2abc6 | 811 | 13 | 149,985 | 119 million | None |
| `full` | 2dd933f | 813 | 13 | 149,344 | 119 million | None |
| `full` | 2dd933f | 814 | 12 | 149,611 | 118 million | None |
| `namespaces` | 2dd933f | 815 | 12 | 1,954 | 1.5 million | None |

The hosts B [held 110,000 sends/s](several-hosts.md#the-window-was-the-limit) once, so `hosts.toml` ran at 77,000, with seed 812.
**It reported 1,499 violations, and did not pass.** None was of order, gaps, loss, views, safe delivery, disconnect causes or the clocks.
It had 159 faults, 135.0 million accepted and 3.4 million refused sends, and 1,529 million deliveries, in one generation.
From 13 minutes on, 20 further virtual machines ran the comparison below, and may have shared physical machines with these.

| Violations | What happened | Assessment |
| --- | --- | --- |
| 1,491 `Liveness` | 1,485 are refusals, in 112 different seconds, and all came within 5 s of a time when host 1 had a ring member. That was so for 58% of the run. Host 1 dropped packets from about 950 Mbit/s, and the load needs about 900. For 200 s, while 3 or 4 members' hosts also had 0.4 to 1.0 cores of steal time, the log grew by 402 to 423 Mbit/s against a load of 468 | Real. A member whose link is full, but which loses under 5%, stays on the ring and limits the whole cluster. 70% of the best ring's rate was more than the worst ring's |
| 7 `HealthyIsActive`, 1 `PauseIsContained` | Two instants. At each, one host's tunnel had a TCP timeout, and the probe from it to one other host was 0.17 and 0.86 s late. The daemons were resumed within 1 s | Probably outages of one path, which the check did not inject |

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
| --- | --- | --- | --- | --- | --- | --- |
| Median RSS of the 203 longest-lived processes, MiB | 16.7 | 18.2 | 19.3 | 19.7 | 19.6 | 19.8 |
| Highest RSS of any daemon, MiB | 256 | 283 | 275 | 226 | 291 | 270 |
| Median and highest descriptor count | 422, 423 | 422, 423 | 422, 423 | 422, 422 | 422, 423 | 422, 422 |

### A larger window did not help

Three rules for the window's growth at rotations of 33 to 67 ms ran on a further 20 hosts. The first column is the benchmark with 1 ms of added jitter and 130,000 sends/s offered,
two runs each. The others are one run of the partition list at 77,000 sends/s, without jitter, where the links were the limit.

| Growth | Accepted sends/s | `Liveness` | Refused sends | Packets dropped by the hosts |
| --- | --- | --- | --- | --- |
| 640 KiB (2dd933f, kept) | 65,000, 74,000 | 8 | 738,000 | 0.29 million |
| 2 MiB | 89,000, 91,000 | 14 | 984,000 | 1.3 million |
| 2 MiB while the sustained loss is under 0.5%, or else 640 KiB | 79,000, 85,000 | 35 | 831,000 | 1.6 million |

With 2 MiB, the replacement list had no violation, 755,000 refusals and 1.9 million dropped packets. A larger window gains where delay is the limit, and only adds loss where a link is.
Not tried: fewer leaves for a member with a full link, its demotion, and the [relay](several-hosts.md#relaying-through-leaves) under faults.

## The check of 1c8776c

This is 2dd933f plus two fixes from the simulator's campaign. The window's rule is the same.

| Scenario | Seed | Faults | Accepted sends/s | Deliveries | Violations |
| --- | --- | --- | --- | --- | --- |
| `full` | 816 | 13 | 149,256 | 119 million | None |
| `full` | 817 | 13 | 149,658 | 120 million | None |
| `namespaces` | 818 | 12 | 1,948 | 1.6 million | None |

`hosts.toml` ran again on the same hosts, with the same rate, seed and external faults, and no other virtual machines of ours.
**It reported 2,897 violations, and did not pass.** None was of order, gaps, loss, views, safe delivery, disconnect causes or the clocks.
No 30-minute run of this code was made at 70,000 sends/s, so these counts cannot be compared with the 17 of 85dc096.

| Figure | Value |
| --- | --- |
| Faults | 159: 46 pauses, 29 crashes, 12 stops, 30 two-way and 29 one-way partitions, 13 lossy links |
| Of those, applied outside the agents | 21, among them 6 power losses |
| Monitored | 134.2 million accepted sends, 4.2 million refused, 1,521 million deliveries, 160 million views, in one generation |
| Median latency per minute | 44 to 958 ms. In the last 4 minutes it was over 900 ms, and about 67,000 sends/s were accepted |
| Longest latency between unaffected daemons, per fault | Median 696 ms, 90th percentile 1,533 ms, maximum 2,659 ms |

| Violations | What happened | Assessment |
| --- | --- | --- |
| 2,893 `Liveness` | 2,884 are refusals, in 210 different seconds. All but 4 came within 5 s of a time when host 1 had a ring member, which it had for 66% of the run. The log then grew by as little as 398 Mbit/s against a load of 468, at rotations of 37 to 41 ms. 7 are reconnections of 3.0 to 5.8 s, and 2 deliveries after 3.1 to 3.2 s | Real, with the same cause as before: such a ring cannot carry this load |
| 3 `HealthyIsActive` | Three leaves of host 1 were suspended for 0.3 s at one instant. Its tunnel had a TCP timeout, and the probe from it to one other host was 0.2 s late | Probably an outage of one path |
| 1 `FailureIsReported` | One of a paused daemon's connections got `DaemonSilent` after 15.003 s. The limit is 15 s, and the others took 10.9 to 14.0 s | Probably the agent's polling. The library samples every 1.375 s, but only when it is called, which is once per second here. That can add 2.4 s at each end of the 11 s. The limit was left unchanged |

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
| --- | --- | --- | --- | --- | --- | --- |
| Median RSS of the 206 longest-lived processes, MiB | 17.0 | 18.5 | 19.1 | 19.7 | 20.1 | 20.3 |
| Highest RSS of any daemon, MiB | 260 | 390 | 245 | 251 | 322 | 329 |
| Median and highest descriptor count | 422, 422 | 422, 422 | 422, 422 | 422, 422 | 422, 423 | 422, 423 |

Both runs pass `FlatResources`. In this one the median still rose by 1.2 MiB in the last 15 minutes, by less in each interval, so the run does not show where it ends.

### The healthy leaves of those two runs

"Probably an outage" was mostly a wrong guess. The daemons' logs put two of the three instants directly after a promotion, on the path from the leaves to the new member.

| Run | Promotion | Stalled path | Its sender | Suspended |
| --- | --- | --- | --- | --- |
| 2dd933f, 839 s | On host 8 | 9 to 8, by 0.17 s | 54 Mbit/s, no drop, 9 TCP segments resent | 4 leaves, 0.30 s after the promotion |
| 1c8776c, 1,156 s | On host 12 | 1 to 12, by 0.20 s | 45 Mbit/s, no drop, 31 segments resent | 3 leaves, 0.17 s after it |
| 2dd933f, 1,785 s | None | 10 to 8, by 0.86 s | A ring member: 1,022 Mbit/s, drops, 0.9 cores of steal time | 2 leaves, and the member on host 8 |

That is 2 of 212 promotions. The likely trigger is the product's own burst: about 43 moved leaves each resubmit 64 KiB of their backlog at once. No packet capture confirms it.
The allowance for a first contact ended with the first datagram, and did not apply to a daemon that had ever failed.

An excuse for suspensions during a recorded stall of a bare probe was considered, and rejected. A stall that the product causes looks the same as an outside one, even on a single path
from an idle host, so the excuse would have hidden these two. `HealthyIsActive` and `PauseIsContained` are unchanged.

## The check of leaf shares

The code now has [leaf shares](leaf-shares.md) and [a larger window](flow-control.md#a-larger-window-with-leaf-shares). The check and its limits are unchanged.

### One machine

| Scenario | Commit | Seed | Faults | Accepted sends/s | Refused sends | Median latency, ms | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `full` | 0cc48cb | 820 | 13 | 142,453 | 562,000 | 200 | **52 `Liveness`** |
| `full` | 0cc48cb | 821 | 12 | 136,429 | 1,009,000 | 285 | **53 `Liveness`** |
| `full` | 5bd6424 | 823 | 13 | 142,955 | 536,000 | 209 | None |
| `full` | 5bd6424 | 824 | 12 | 142,331 | 590,000 | 280 | **38 `Liveness`** |
| `full` | 829c752 | 826 | 12 | 145,295 | 375,000 | 212 | None |
| `full` | 829c752 | 827 | 13 | 148,822 | 113,000 | 44 | None |
| `full` | 5d4f5af | 826 | 12 | 147,790 | 198,000 | 47 | None |
| `full` | 5d4f5af | 827 | 13 | 149,298 | 80,000 | 41 | None |
| `namespaces` | 0cc48cb | 822 | 12 | 1,935 | 3,098 | 25 | None |
| `namespaces` | 5bd6424 | 825 | 12 | 1,943 | 2,982 | 25 | None |
| `namespaces` | 829c752 | 828 | 12 | 1,941 | 3,085 | 26 | None |
| `namespaces` | 5d4f5af | 828 | 12 | 1,940 | 3,043 | 25 | None |

All those violations are refusals. With 1c8776c, `full` had had a median of 25 ms and no violation, so the earlier code was run again for comparison.

| Machine and run | Code | Refused sends | Median latency, ms | `Liveness` |
| --- | --- | --- | --- | --- |
| The same, seed 821, only 32 s of load | Earlier | 47,000 | 40 | 0 |
| | 0cc48cb | 6,000 | 26 | 0 |
| The same, seed 824 | Earlier | 476,000 | 115 | 0 |
| | 5bd6424, from above | 590,000 | 280 | 38 |
| An otherwise idle one, seed 824, three alternating runs | Earlier (1e7e2a4) | 177,000, 81,000, 71,000 | 16, 23, 19 | 2, 0, 0 |
| | 5bd6424 | 75,000, 82,000, 71,000 | 19, 32, 15 | 0, 0, 0 |

The alternating runs show no regression. The first machine had become slower for both builds, and 150,000 sends/s was near its limit. The first guess, steal time, was wrong for seed 824, which had 0.3 cores of it.
One pair of runs does not show whether the new code is worse on such a machine.

### Three incomplete runs on 20 hosts

All runs from here on are `hosts.toml` with seed 812, at 77,000 sends/s, on a fifth set of 20 hosts of 6 cores. That is 70% of the [110,000 that they nearly held](several-hosts.md#the-window-was-the-limit).
These three ended early, so the reports of their missing drain are omitted. None had a violation of order, gaps, loss, views or safe delivery.

| Commit | Ended | Faults | Refused sends | Violations | What happened |
| --- | --- | --- | --- | --- | --- |
| 0cc48cb | At 546 s, for a fix | 45 | 174,000 | **78 `Liveness`**, at 32 to 62 s | A host with 1.8 to 2.5 cores of steal time joined the ring. Its share fell to a half and its link was idle, but the rotation took 48 to 63 ms instead of 23. A backlog then took 8 s to drain |
| | | | | **4 `HealthyIsActive`**, at 85 s | Four leaves were suspended while the member on their own host served 40 returning daemons. Probably the distant streams starved them of the common limit on bytes in flight, a defect that the simulator found too |
| ff1a454, with that limit fixed | At 123 s, for a fix | 15 | 274,000 | **26 `Liveness`**, at 72 to 104 s | Three members had shares of 50 to 62%. Every 2 to 3 s, rotations of 46 to 59 ms with drops alternated with backpressure. The median latency was 410 ms, and a member without a fault was demoted for loss |
| 5bd6424, which replaces a slow member | At 335 s. Host 13 had been lost at 122 s, with its history | 29 | 66,000 | 60 `HealthyIsActive`, 3 `Liveness` | Not valid. All but two reports fit host 13's unrecorded faults. Those two are refusals on one host, 3 s after host 13's removal |

### 30 minutes of 5bd6424

Host 13 was replaced, and the run began again. **It reported one violation, and did not pass.** By mistake, the last 7 of the 21 external faults were not applied, so there was none after 1,137 s.

| Figure | Value |
| --- | --- |
| Faults | 152: 46 pauses, 27 crashes, 12 stops, 28 two-way and 27 one-way partitions, 12 lossy links |
| Of those, applied outside the agents | 14, among them 4 power losses |
| Monitored | 137.9 million accepted sends, 515,793 refused, 1,564 million deliveries, 155 million views, in one generation |
| Median latency per minute | 40 to 70 ms |
| Longest latency between unaffected daemons, per fault | Median 533 ms, 90th percentile 1,137 ms, maximum 2,180 ms |

| Violation | What happened | Assessment |
| --- | --- | --- |
| 1 `HealthyIsActive` | At 402 s, a token timeout excluded the member on host 13, which was resumed after 0.08 s. Its host showed no probe delay, steal time, drop or TCP timeout. 0.24 s earlier, a leaf that had received nothing for 1.3 s was suspended, and every member's RSS rose by 20 to 95 MB | Real. Each member [copied 82 MB in one call](failure-detection.md#a-members-own-stall). That this stalled the member is inferred |

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
| --- | --- | --- | --- | --- | --- | --- |
| Median RSS of the 210 longest-lived processes, MiB | 15.0 | 15.8 | 15.8 | 16.2 | 16.3 | 16.5 |
| Highest RSS of any daemon, MiB | 287 | 300 | 218 | 235 | 274 | 267 |
| Median and highest descriptor count | 422, 422 | 422, 422 | 422, 423 | 422, 423 | 422, 423 | 422, 423 |

These are other hosts than those of 1c8776c, and that code did not run on them. The fall from 2,893 `Liveness` reports to none is therefore not a measure of the changes alone.

### 579 s of 829c752

This code releases those items in steps. The run was stopped after 49 faults, because the simulator's campaign led to one more fix. **It had reported 11 `Liveness` violations**, and no other.
It had 42.8 million accepted and 152,000 refused sends, and a median latency of 40 to 91 ms per minute.

| Violations | What happened | Assessment |
| --- | --- | --- |
| 9 `Liveness` | 2,094 refusals in one second, 4 to 5 s after two overlapping faults of 60 daemons. The backlog drained at rotations of 43 to 56 ms. One member's host had 0.9 cores of steal time, two dropped thousands of packets per second, and a fourth member was replaced as slow | Real. It misses the check's 3 s, and meets the guaranteed 20 s. No later commit addresses it |
| 2 `Liveness` | 126 refusals, 4 to 5 s after those. The probes to a member's host were 0.1 to 0.4 s late, and that host dropped packets | Real. Whether the load or the network caused the delay is unknown |

### 30 minutes of 5d4f5af

This is 829c752 plus the fix for the simulator's seed 6733526. One later change to the core, 76783dc, was not checked here.
**The run reported 48 violations, and did not pass.** None was of order, gaps, loss, views, safe delivery, disconnect causes or the clocks.

| Figure | Value |
| --- | --- |
| Faults | 159: 46 pauses, 29 crashes, 12 stops, 30 two-way and 29 one-way partitions, 13 lossy links |
| Of those, applied outside the agents | 21, among them 6 power losses |
| Monitored | 137.7 million accepted sends, 680,910 refused, 1,561 million deliveries, 162 million views, in one generation |
| Median latency per minute | 38 to 77 ms, without an upward trend |
| Longest latency between unaffected daemons, per fault | Median 611 ms, 90th percentile 1,247 ms, maximum 2,866 ms |

| Violations | What happened | Assessment |
| --- | --- | --- |
| 20 `HealthyIsActive`, 19 `Liveness` | At 363.5 s, near the end of a partition of two other hosts, the probes from 13 hosts to host 8 were late by up to 0.53 s. Its member and 18 leaves were suspended for about 1 s. Then the probes to host 4 were late by up to 0.34 s, and its member was excluded. Both hosts were two thirds idle. 628 sends were refused at 367 to 368 s, while the backlog drained | The paths did stall. Whether the product's traffic caused that is unknown |
| 1 `HealthyIsActive` | At 516 s, during the backlog after a crash of two members, a token timeout excluded a new member 0.36 s after its promotion. It was resumed after 0.13 s. The probes to its host were on time, and other members dropped up to 12,000 packets/s | Real. The cause is not established |
| 2 `HealthyIsActive` | At 1,633 s, 0.19 s after a promotion, two leaves of host 12 were suspended for 0.24 s. The probes from two members' hosts to host 12 were 0.2 s late | Probably the product's own burst, as [before](#the-healthy-leaves-of-those-two-runs), although these paths were not to a new member |
| 6 `Liveness` | 1 to 105 refusals on one host, 301 in all, in six seconds between 62 and 1,737 s. Each time, members dropped packets and backpressure stopped visits | Real. The ring has little spare capacity at this rate |

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
| --- | --- | --- | --- | --- | --- | --- |
| Median RSS of the 209 longest-lived processes, MiB | 15.4 | 16.0 | 16.2 | 16.5 | 16.3 | 16.7 |
| Highest RSS of any daemon, MiB | 260 | 294 | 268 | 244 | 265 | 280 |
| Median and highest descriptor count | 422, 422 | 422, 423 | 422, 423 | 422, 423 | 422, 423 | 422, 422 |

Both complete runs pass `FlatResources`. Their medians still rose by 0.7 and 0.5 MiB in the last 15 minutes. They had the same seed, hosts and rate, and 1 and 48 violations, so one run proves little.

## The check of de013f5

The check and its limits are unchanged. **Only `namespaces` passed.** None of the four runs had a violation of order, gaps, loss, views, safe delivery, disconnect causes or the clocks.

### 30 minutes of de013f5

`hosts.toml` with seed 812, `send_rate` 77,000 and `churn_rate` 1,540, on a new set of 20 hosts of 6 cores. **It reported 6 violations.**

The earlier list of external faults was not kept. [The new one](../crates/audit/scenarios/hosts-external-faults.json) was fixed before the run, and the check used its measured times, which were at most 0.8 s later.
It has 3 pauses in place of a two-way partition, a one-way partition and a lossy link. With other hosts and faults, the fall from 48 violations is not a measure of the changes alone.

| Figure | Value |
| --- | --- |
| Faults | 159: 49 pauses, 29 crashes, 12 stops, 29 two-way and 28 one-way partitions, 12 lossy links |
| Of those, applied outside the agents | 21, among them 6 power losses |
| Monitored | 137.6 million accepted sends, 682,408 refused, 1,560 million deliveries, 158 million views, in one generation |
| Median latency per minute | 45 to 99 ms |
| Longest latency between unaffected daemons, per fault | Median 678 ms, 90th percentile 1,514 ms, maximum 3,833 ms |

| Violations | Observed | Assessment |
| --- | --- | --- |
| 3 `Liveness` | 185 refusals in the second before 117 s, 3.2 to 4.2 s after two crashed members had restarted. The backlog drained at rotations of 54 ms, while five members' hosts dropped packets. Only three daemons refused: the two restarted ones, which had held 128 KiB for 2 s, and one that held 1,092 KiB. The others held about 75 | Real. It misses the check's 3 s, and meets the guaranteed 20 s |
| 2 `Liveness` | 51 refusals in the second before 1,597 s, 3.8 to 4.8 s after a member's restart and a host's one-way partition. A member that dropped 25,000 packets in that host's catch-up had been demoted, and the probes to a new member's host were up to 0.17 s late. Only two daemons refused: the restarted one at 128 KiB, and one that had held 915 KiB | The same |
| 1 `HealthyIsActive` | At 1,521 s, a token timeout excluded the member on host 17, which was resumed after 0.22 s. The probes from all 8 other members' hosts to it were 0.15 to 0.39 s late, and those from it on time. It had 0.6 to 0.9 cores of steal time, its usual inbound rate, and no drop or TCP timeout. The last fault had ended 8 s earlier | The host's inbound path stalled, below the daemon. That steal time starved its tunnel is inferred. Counters of one second cannot exclude a short burst of the product's |

All five `Liveness` reports have one pattern. While a fault's backlog drains, a daemon with extra work falls much further behind than the others: its recorded agreed sends took 2.5 to 3.7 s, against medians of 0.2 to 0.9 s.
The extra work was a restarted daemon's joins, or about 0.9 MB that arrived within a second, presumably one large message. That later sends waited behind it, in the daemon's one order of records, is inferred.
[Exempting the largest request](flow-control.md#one-large-message) does not cover this case, because those later sends fill the lower limit themselves.

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
| --- | --- | --- | --- | --- | --- | --- |
| Median RSS of the 189 longest-lived processes, MiB | 15.4 | 15.7 | 15.9 | 16.1 | 16.3 | 16.9 |
| Highest RSS of any daemon, MiB | 332 | 250 | 248 | 270 | 306 | 318 |
| Median and highest descriptor count | 421, 422 | 421, 422 | 421, 422 | 421, 422 | 421, 422 | 421, 422 |

That passes `FlatResources`, but the median rose in every interval, so the run does not show where it ends. These samples are 15 s apart. Those of every second had a peak of 406 MiB, in a member that retained 148 MiB.

### de013f5 on one machine

| Scenario | Seed | Faults | Accepted sends/s | Refused sends | Median latency, ms | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `full` | 829 | 13 | 130,157 | 1,457,000 | 543 | **47 `Liveness`** |
| `full` | 830 | 13 | 130,528 | 1,427,000 | 503 | **45 `Liveness`** |
| `namespaces` | 831 | 12 | 1,949 | 3,064 | 25 | None |

All 92 are refusals in the last 3 s of the load, its only checked part after the first fault. Both runs were overloaded throughout: the 32 cores were 85 to 91% busy, with 30 to 200 runnable processes, no other work, and at most 1% of steal time.
This is another machine than that of 5d4f5af, which accepted 148,000 sends/s. **Whether the machine or the code is slower was not established**, because both comparisons were disturbed.

| Comparison, seed 829 | Code | Accepted sends/s | Violations |
| --- | --- | --- | --- |
| Three alternating runs with `load_s` 40, on a second machine with 5 to 32% of steal time | 5d4f5af | 136,000, 82,000, 96,000 | 0, 3,619, 71 |
| | de013f5 | 125,000, 105,000, 86,000 | 60,551, 41, 2 |
| The first machine, where builds and simulations began during the run | 5d4f5af | 16,000 | 145,633, with a lost generation and no drain |

The 60,551 include 59,779 `Drain`, 147 `NoGap`, 76 `Removal` and 35 `NoLoss`. The other alternating runs had only `Liveness` and `HealthyIsActive`. **That run's histories were not kept.**
Its cores waited 406 s for the hypervisor, but hardly in the middle of the load, so the machine probably stalled during the drain. Events that are still under way at the end count as missing.
To test that, three more such runs were confined to 3 cores for 15 s, from 6 s before the end of the load.

| Code | `drain_s` | `Drain` | `NoGap` | `NoLoss` | `Removal` |
| --- | --- | --- | --- | --- | --- |
| de013f5 | 6 | 59,936 | 146 | 5,892 | 36 |
| 5d4f5af | 6 | 59,503 | 3,001 | 3,552 | 83 |
| de013f5 | 40 | 0 | 0 | 0 | 0 |

Each of those `NoGap` reports is a missing suffix, and none a skipped event. That supports the explanation, but does not prove it for the run without histories.

## 30 minutes of 7578d65

This is de013f5 plus [fairer turns for large messages and joins](flow-control.md). The scenario, seed, rates, limits and 21 external faults are the same, on a new set of 20 hosts of 6 cores.
**The run reported 63 `Liveness` violations, in two episodes, and did not pass.** It had no other violation.

| Figure | de013f5 | 7578d65 |
| --- | --- | --- |
| Faults, generations | 159, 1 | 159, 1 |
| Accepted sends, deliveries, in millions | 137.6, 1,560 | 137.2, 1,555 |
| Refused sends | 682,408 | 1,083,722 |
| Median latency, and its range per minute, ms | 57, 45 to 99 | 74, 50 to 357 |
| Longest latency between unaffected daemons, per fault: median, 90th percentile, maximum, ms | 678, 1,514, 3,833 | 760, 1,626, 2,512 |
| Packets that the hosts dropped on transmission, in millions | 3.4 | 6.7 |
| Seconds in a backlog (a median send buffer of over 30 KiB on host 0, twice in a row) | 161 | 323 |
| Median rotation without and with a backlog, ms | 28, 42 | 31, 52 |
| Median positions/s in a backlog without backpressure. The load needs about 100,000 | 112,000 | 112,000 |

| Violations | Observed | Inferred |
| --- | --- | --- |
| 57, at 475 to 478 s | 31,940 refusals on all 20 hosts, 3.1 to 6.1 s after two crashed members had restarted. The ring had 7 members for 4.5 s, and was complete after 5.2 s, against a median of 1.0. It ordered 66,000 to 106,000 positions/s, and each member's host dropped packets, up to 16,000/s. One member, with up to 0.7 cores of steal time, retransmitted 15,000 to 19,000 entry datagrams/s | Seven members' links could not carry the load. The learners caught up over those full links, which delayed the promotions that would have relieved them |
| 6, at 170 to 172 s | 140 refusals by five daemons, 3.4 to 5.4 s after 6 s of loss on one host. The ring was complete, but ordered only 98,000 to 112,000 positions/s, at rotations of 54 to 59 ms, while members' hosts dropped up to 7,800 packets/s. Median send buffers stayed at 97 to 124 KiB | The ring had almost no spare capacity, so the backlog stayed near the limit of 128 KiB, and a few daemons reached it |

Both are real. They miss the check's 3 s, and meet the guaranteed 20 s. The pattern of de013f5, a few daemons far behind the others, caused neither.
From 113 to 117 s, where de013f5 had three reports, no recorded agreed send took over 1.2 s.

**Whether the hosts or the change caused the additional refusals is not established**, because each commit ran once, on different hosts. The change leaves each record's cost against the window as it was.

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
| --- | --- | --- | --- | --- | --- | --- |
| Median RSS of the 188 longest-lived processes, MiB | 15.6 | 16.1 | 16.1 | 16.4 | 16.5 | 16.9 |
| Highest RSS of any daemon, MiB | 332 | 274 | 247 | 242 | 320 | 328 |
| Median and highest descriptor count | 421, 422 | 421, 422 | 421, 422 | 421, 422 | 421, 426 | 421, 422 |

That passes `FlatResources`, but the median was still rising at the end.

## `full` on the second machine

These runs alternated with 067dcab on an otherwise idle machine. None of the 12 had a violation, and all accepted 147,000 to 150,000 sends/s. So the first machine, not the code, probably caused the overload of seeds 829 and 830.

| Commit | Seeds | Refused sends | The same with 067dcab | Steal time, s | The same with 067dcab |
| --- | --- | --- | --- | --- | --- |
| 7578d65 | 832, 833, 834 | 70,000, 70,000, 42,000 | 144,000, 128,000, 41,000 | 0, 0, 2 | 70, 1, 0 |
| 1289ed2 | 835, 836, 837 | 45,000, 76,000, 39,000 | 231,000, 73,000, 38,000 | 146, 3, 3 | 164, 65, 18 |

## The check of cde6e4c

Since 7578d65, [a learner's repairs are spread over the members](member-replacement.md), and [stream retransmissions are paced](stream-retransmission.md). The check and its limits are unchanged.
**Only `namespaces` passed.** None of the five runs had a violation of order, gaps, loss, views, safe delivery, disconnect causes or the clocks, and each had one generation.

**The failed run of 400 daemons on separate hosts was not repeated,** because the budget allowed only 20 hosts of one core. Neither 30-minute run below replaces it, or shows that its two episodes are fixed.

| Scenario | Hosts | Seed | Faults | Offered, accepted sends/s | Refused sends | Median latency, ms | Steal time, s | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `small-hosts` | 20 of one core | 840 | 163 | 16,800, 16,652 | 151,583 | 62 | About 1,700 | **11 `HealthyIsActive`, 2 `PauseIsContained`, 1 `Liveness`** |
| `hosts` | 20 namespaces | 812 | 159 | 77,000, 63,459 | 23,986,000 | 982 | 264 | **13,911 `Liveness`** |
| `full` | One machine | 841 | 12 | 150,000, 107,648 | 3,066,000 | 734 | 60 | **144 `Liveness`** |
| `full` | One machine | 842 | 13 | 150,000, 111,822 | 2,768,000 | 684 | 44 | **64 `Liveness`** |
| `namespaces` | 12 namespaces | 843 | 12 | 2,000, 1,943 | 3,134 | 26 | 8 | None |

Both `full` runs were overloaded, without other work on the 32 cores, and all their violations are refusals. Seed 841 with the daemon of 7578d65 failed there too, with 141 `Liveness` violations, so the failure is not new.
It accepted 118,566 sends/s, with 3 s of steal time. **One pair of runs does not show whether the code or the machine caused the 9% difference.**

On the second machine, `full` then alternated between f4a8c2a and fa70f51, which adds one small fix to cde6e4c. These are seeds 841, 842 and 843. The steal time differs too much to show a gain.

| Commit | Accepted sends/s | Steal time, s | Violations |
| --- | --- | --- | --- |
| f4a8c2a | 145,630, 149,856, 141,477 | 101, 45, 104 | 2 `HealthyIsActive` and 1 `Liveness`; none; 29 `Liveness` |
| fa70f51 | 149,464, 149,618, 147,811 | 28, 96, 37 | None |

### 30 minutes on 20 hosts of one core

`small-hosts.toml` has 60 daemons and 9,000 clients. Each core runs three daemons, their clients, the diagnostics and the tunnel. The link MTU was 60,000, and the least round trip 2 ms.
The criterion for a held rate was fixed beforehand: 15 s without faults have no refusal, and no recorded delivery on the sender's host takes over 1 s.
In one run each, 6,000, 10,000, 15,000, 22,000 and 24,000 sends/s were held, and 26,000, 28,000, 30,000 and 33,000 were not. So `send_rate` was 16,800 and `churn_rate` 336.

The 21 external faults were those of `hosts.toml`. Before the run, the first was moved from 60 to 77 s, because with the seed's partition it could have cut off 5 of 9 ring members.
In all there were 51 pauses, 30 crashes (6 of them power losses), 12 stops, 29 two-way and 28 one-way partitions, and 13 lossy links. The monitors checked 334 million deliveries.
The longest latency between unaffected daemons, per fault, had a median of 795 ms and a maximum of 1,712. The ring was complete again after a median of 0.8 s, and at most 2.6 s.

| Violations | Observed | Inferred |
| --- | --- | --- |
| 11 `HealthyIsActive`, at 10 instants | Each was a leaf that shared its core with a ring member, and was suspended as silent for 0.3 to 1.5 s. Around those instants the core was 0 to 23% idle, with 9 to 38% of steal time. The medians of members' hosts were 27 and 5%. At five instants, probes to or from the host were up to 52-115 ms late | The leaf got no CPU time for its silence limit. Its own scheduling delay was not recorded, so a defect in failure detection is not excluded |
| 2 `PauseIsContained` | Two of those instants, at 370 and 778 s, fell in another daemon's pause | The same. At 370 s the member had just been promoted, so the pause probably contributed |
| 1 `Liveness` | One leaf refused 7 sends in the second before 725 s, 6 to 7 s after a partition. It held 365 KiB, and its host's other daemons 46 and 67. Rotations took 45 to 60 ms, and backpressure stopped up to 10 visits per second | A large message, and the sends behind it, as with de013f5 |

### 30 minutes of 400 daemons in namespaces

This was the failed run's scenario, seed, rates and external faults on one machine of 32 cores. Each host was a network namespace behind a router, with `tbf rate 1gbit burst 128kb limit 3000000` on its outbound link
and `one_way_delay_us = 1000`. The router's nftables applied the external partitions and loss, and a power loss was SIGKILL of the host's processes.

**It tested 30 minutes of overload, not 70% of a held rate.** Before the first fault, 2 s into the load, the members' links already carried up to 880 Mbit/s. The backlog then never drained, and 17% of the sends were refused.
Rotations took about 50 ms, backpressure stopped visits throughout, and the cores were 80% busy. The monitors checked 1,293 million deliveries.
The ring was complete again after a median of 1.1 s, and at most 3.0 s.

| `Liveness` reports | Observed |
| --- | --- |
| 13,811 | A host's refusals in one second |
| 77 | Reconnections of up to 12.6 s, to three leaves that had been paused for 10 s. One of them was resumed 3 s after its pause, and drained 1.6 MiB for another 5 s |
| 23 | 20 other reconnections and 3 deliveries, of 3.0 to 3.6 s |

The links were probably the limit, but no run without the cap confirms that. They were worse than the real hosts', which sent about 1.1 Gbit/s while they dropped packets, and 1.3 to 2.0 at their peaks.
`tbf` also drops a whole segmentation-offload batch at once. 80 s of 7578d65 were overloaded in the same way: from 24 to 78 s it refused 14,500 sends/s, against 10,400 for cde6e4c.

### Memory and descriptors

| Run | Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 400 daemons | Median RSS of the 189 longest-lived processes, MiB | 15.4 | 15.7 | 15.8 | 15.9 | 16.1 | 16.1 |
| | Highest RSS of any daemon, MiB | 339 | 304 | 229 | 273 | 324 | 346 |
| | Median and highest descriptor count | 421, 422 | 421, 422 | 421, 422 | 421, 423 | 421, 422 | 421, 422 |
| 60 daemons | Median RSS of the 28 longest-lived processes, MiB | 12.8 | 14.1 | 15.6 | 16.0 | 16.1 | 16.3 |
| | Highest RSS of any daemon, MiB | 80 | 76 | 73 | 77 | 69 | 88 |
| | Median and highest descriptor count | 421, 422 | 421, 423 | 421, 422 | 421, 422 | 421, 422 | 421, 422 |

Both pass `FlatResources`, and descriptors are flat. The medians still rose by 0.2 and 0.3 MiB in the last 10 minutes, against 0.5 with 7578d65, so the runs do not show where they end.

## The check of 37e32c9

The check and its limits are unchanged. **The 30-minute run and `namespaces` passed, and both `full` runs failed.** None of the four had a violation of order, gaps, loss, views, safe delivery, disconnect causes or the clocks, and each had one generation.

**Namespaces are not separate hosts.** They share one kernel, one clock and 32 cores, and their links are emulated. The 30-minute run also had a lower rate than the failed one on separate hosts, so it does not replace that run.

`capped_hosts.py` first ran 15 s without faults, once per rate. A rate is held if no send is refused, and the median latency grows by at most a fifth. That criterion was fixed beforehand.

| Sends/s | Refused sends | Median latency at the start and the end, ms | Held |
| --- | --- | --- | --- |
| 60,000 | 0 | 35, 34 | Yes |
| 70,000 | 0 | 45, 46 | Yes |
| 75,000 | 0 | 47, 44 | Yes |
| 80,000 | 1,301 | 84, 848 | No, with 21 `Liveness` violations |

So the 30-minute run had 70% of 75,000: `send_rate` 52,500 and `churn_rate` 1,050. The longest latency is that between unaffected daemons.

| Scenario | Seed | Faults | Offered, accepted sends/s | Refused sends | Median latency, ms | Longest latency per fault: median, maximum, ms | Median idle time | Steal time, s | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `hosts`, 30 minutes in 20 namespaces | 860 | 156 | 52,500, 52,275 | 235,259 | 32 | 580, 2,205 | 25% | 181 | None |
| `full` | 861 | 13 | 150,000, 144,854 | 394,896 | 188 | 748, 2,174 | 14% | 7 | **38 `Liveness`, 4 `HealthyIsActive`** |
| `full` | 862 | 13 | 150,000, 146,519 | 282,510 | 273 | 896, 1,246 | 16% | 4 | **1 `Liveness`** |
| `namespaces` | 863 | 12 | 2,000, 1,951 | 3,126 | 24 | 224, 322 | 92% | 5 | None |

In the 30 minutes, the monitors checked 1,068 million deliveries. The seed's faults and the 21 external ones never cut off a ring majority: the smallest ring had 6 members.
The 2,205 ms were at 230 s, where two one-way partitions overlapped and the 6 remaining members' links were full.

| Violations | Observed | Inferred |
| --- | --- | --- |
| 4 `HealthyIsActive`, seed 861 | At 67.45 s, 1.4 s into 15% loss on a ring member, four leaves were suspended as lagging for 0.24 s. The member left the ring 0.09 s after that suspension. By their recorded deliveries, the four were 45,000 to 49,000 positions behind, 27 other daemons over 14,000, and the median daemon 1,400 | Real. They were the lossy member's leaves, and reached the lag limit because its demotion was late. Upstreams are not logged |
| 38 `Liveness`, seed 861 | 5,653 refusals by over 70 daemons at 76 to 79 s, 3 to 6 s after the restart of 25 daemons. The ring was complete. The median latency fell from 782 ms at 74 s to 157 ms at 79 s. The cores were 10 to 13% idle, with over 100 runnable processes | The machine had too little spare CPU time to drain the backlog and the new connections' joins in 3 s |
| 1 `Liveness`, seed 862 | 17 refusals on one host in the second before 79 s, 4.5 to 5.5 s after a partition of 4 members. The one recorded refusal came from the daemon whose sends were slowest: up to 595 ms, against 416 for the median daemon. The cores were 11 to 12% idle | The same slow drain, in which one daemon reached the lower send limit |

The `Liveness` violations miss the check's 3 s, and meet the guaranteed 20 s. No earlier commit ran for comparison.

**The logs contradict one guarantee that the check does not test:** that a lossy member leaves the ring in under 1 s under load. Of the nine such members in the runs of 400 daemons, six left after 0.35 to 0.54 s.
The others took 1.5 s (seed 861, above), 2.6 s and 3.9 s (seed 860, from 869 and 1,252 s). The first loss began during a backlog. Just before the second, and during the third, at least 8 members' links dropped packets.
That congestion probably hid the difference from the other members, but their loss estimates were not recorded.

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
| --- | --- | --- | --- | --- | --- | --- |
| Median RSS of the 211 longest-lived processes, MiB | 14.7 | 14.7 | 14.7 | 14.9 | 14.7 | 15.0 |
| Highest RSS of any daemon, MiB | 267 | 224 | 187 | 248 | 221 | 257 |
| Median and highest descriptor count | 421, 422 | 421, 421 | 421, 422 | 421, 421 | 421, 422 | 421, 422 |

Two guarantees are new since e1f78ac: a member whose link reorders leaves the ring, and a suspended daemon on a slow path delivers late until it recovers or reaches the retention limit.
**The check tests neither,** because it has no fault that delays or throttles one daemon's link. Nor does it test the new limits on link rates, delays and `removal_timeout`.

## Changes to the simulator's checks

Each was read independently of its author, against the rule of 1e2f937.

| Commit | Change | Result |
| --- | --- | --- |
| 20a04be, 54f771f, 3e5be7e | An excused stall ends when enough voters have returned | At least as strict |
| 8151914 | A restart can begin a new ordering interval of a generation | It newly permits two generations to order in turn without a reported loss of quorum. Simultaneous ordering is still detected |
| 3e5be7e, b6d1a37 | A power loss that leaves no ring member excuses a stall | A relaxation. The first version applied after any promotion, and was narrowed. The guarantees now state the limit |
| b6d1a37, c01dffc | The narrowed excuse, read again | Its condition was right, but it lasted until the power returned, so a cluster that never founded a new generation would have passed. It now lasts as long as after a crash |
| 69f9d01 | The test of late entries counts retransmissions from the fault's start | The same limit, on the quantity that the test names. It no longer bounds the repairs during formation |
| f631f84 | One seed in 16 runs a new schedule | No check changed, and no earlier regression seed is among them |
| 4bf33a7, ec20523 | A promotion's backoff may delay a complete ring | A relaxation. The first version accepted any daemon's backoff, and was narrowed to that of the leaves which the ring needs |
| 5fd7ddf | A first quorum that comes after `removal_timeout`, but within 5 s, explains a disconnect | A relaxation. It cannot apply with the default `removal_timeout` |
| b1c16c5 | Overlapping exclusions that stop the token for a restarted daemon's whole first `removal_timeout` explain its `no_quorum` notice | A relaxation. Each exclusion must follow an injected fault within 7 suspicion timeouts, so one slow exclusion excuses nothing |
| 7a7d91f | The test that a pause changes no share now pauses an ordinary leaf. The original schedule, whose leaf takes 450 Mbit/s, may change one share | A relaxation. That leaf's catch-up did fill a link, and no promise forbids the change. The first version had dropped the schedule's third step, which was restored |
| 5d4f5af | A daemon whose generation was replaced during its pause counts as faulty until it abandons that generation | A relaxation. It needs an abandonment and a founding before the pause ends, and covers only that daemon, for at most `removal_timeout` plus one suspicion timeout |
| 7578d65 | The test of a full link with large segments applies its limit to the median of 15 seeds, instead of to seed 0, which now gives 1.25 dropped bytes per sent byte | As strict against its defect: without the probes' limit, or either half of it, the median is 2.82, 1.95 or 1.20, and the test fails. One seed was no valid test, because 19 of 90 exceed 1.0 before this commit and 14 after it, with medians of 0.63 and 0.61. A relaxation for single seeds: 7 of the 15 may exceed the limit, and 4 do, with up to 2.21 |
| ee58b4f, 84a96f3, 9dc53d8 | [Hosts that wait for a crashed ring](simulator.md#the-campaigns-with-slow-links) excuse a lost quorum | A relaxation. The first version hid later disconnects, and was narrowed |

## Promises that the check lacked

A second comparison with the promises added `SuspensionViews`, `HealthyIsActive`, a time limit for reconnections, and that a `daemon_stopped` view needs a stop.
The time limit first reported two slow readers during the initial joins, where a name stays in use until its disconnect is ordered behind 60,000 clients' joins.
Like the limit for sends, it now applies from the start of the load.

## Kernel-level faults

`crates/audit/namespaces` against the shaper, on `small.toml`: 12 daemons, 2 ms of one-way delay, 1% loss. Each pair ran at the same time.
Each cell is the shaper's value, then the kernel's. The stall is the longest latency between two unaffected daemons, in ms.

| Fault | Suspended targets | Reformations | Stall, seed 2 (4b5e969) | Stall, seed 3 (02edefd) |
| --- | --- | --- | --- | --- |
| Pause of a leaf | 1, 1 | 0, 0 | 142, 158 | 139, 202 |
| Pause of a ring member | 1, 1 | 2, 2 | 240, 301 | 236, 286 |
| Crash of 2 ring members | 2, 2 | 2, 2 | 224, 332 | 237, 670 |
| SIGTERM of a ring member | 0, 0 | 2, 2 | 70, 96 | 71, 426 |
| Partition of 3 leaves | 3, 3 | 0, 0 | 135, 154 | 136, 183 |
| Partition of 2 ring members | 2, 2 | 2, 2 | 253, 413 | 242, 402 |
| Partition of a ring member for 16 s | 1, 1 | 2, 2 (4 with seed 2) | 233, 412 | 258, 2,467 |
| A leaf receives nothing | 1, 1 | 0, 0 | 337, 854 | 337, 400 |
| A leaf sends nothing | 1, 1 | 0, 0 | 144, 142 | 178, 523 |
| A ring member receives nothing | 1, 1 | 2, 2 | 229, 305 | 236, 292 |
| A ring member sends nothing | 1, 1 | 2, 2 | 237, 296 | 265, 531 |
| 15% loss on a ring member | 0, 0 | 2, 2 | 271, 221 | 200, 179 |
| Whole run: violations | | | 0, 0 | 0, 0 |
| Whole run: disconnects by faults | | | 79, 80 | 80, 80 |
| Whole run: suspensions | | | 14, 14 | 17, 24 |
| Whole run: median latency | | | 18, 25 | 19, 35 |

Outcomes and counts agree, and the times agree only roughly. Each kernel-level datagram passes four more user-space processes: `ping` measured a round trip of
3.7 to 10.9 ms (mean 5.4) for the nominal 4, and the timeouts grow with the token's rotation. With seed 3, both runs suspended healthy daemons,
probably when other work on the machine starved them. With seed 2, the kernel-level run demoted one healthy ring member for `packet_loss`; the cause was not found.

A leaf that can send but not receive is reported as `large_datagrams_lost`, and delays safe messages three times as long as a silent one.

[The system's assumptions](system-assumptions.md) were checked separately.

## Resumption

A second record check, which is not in this repository, runs daemons in network namespaces and records every call and event of its clients. It has 19 checks of the tail, cursors, replays, resends and prefixes, besides 34 of the other guarantees.
Each of 71 corruptions of a history fails its check, and each of the 19 has one. The resuming clients run through the conformance drivers. They also change their targets, and continue from their cursors in a new process on another daemon.

### The check of e6d4c50c

The run took 915 s with the seed 380946, 24 daemons and 20 replicas, on six cores that it shared with other tests. It had 527 faults, 6 generations, and 24 resuming clients in Rust, Python, Go, Java, C and TypeScript.
Those sent 113,000 messages and received 1.7 million, of which 290,000 were replayed. The plain clients received 3.4 million events.

It **failed, and found one wrong answer:** [a replay from the oldest position could omit stored messages](bug-2363-oldest-omits-silent-holders.md), which was fixed afterwards. No live message, resend or replay from a cursor was lost, repeated or misordered.
Of the resuming clients' sends, 1,019 reached no client and had an unknown outcome or no flush. Only 6 messages were in the tail of a plain client, against 372 in four earlier runs that passed the same checks.

| Failed check | Count | Cause |
| --- | --- | --- |
| The reach of a replay from the oldest position | 3 | The product: bug 2363. Each began while two racks could not reach each other, and waited for 12 to 15 s. One omitted the whole history |
| The same | 1 | The check measures from the connect. After that wait, the omitted messages were 59 s old |
| No disconnect within `removal_timeout` | 4 | The scenario. It isolates one daemon until the others adopt a host that is not running. That took 10 s (bug 1634), so the notices were due |
| A notice within 13 s | 16 | The limit predates the tail. They took up to 13.07 s, with its documented wait of 3 s |
| A stalled reader's unread bytes | 2 | The limit predates the allowed lag. They were above their limits for 1.2 and 2.7 s, in pauses that overlapped the 5 s after a daemon's suspension or resumption |
| A removal within 11.38 s | 1 | 11.98 s. Probably stalls of the ring on busy cores, which postpone a removal. Earlier runs took up to 12.4 s on three saturated cores, and at most 10.4 s in four faults with a fifth to a half of their load |
| A median wait of 260 ms at a ring member's failure | 2 | 292 ms for agreed messages and 338 ms for safe ones, of three failures. Probably the busy cores. Not traced further |

No limit of the check was changed. The scenarios were corrected after earlier runs: one took a brief suspension for a refused reload, those with a new generation ended before the tail's notice, and two now record that a stop has extended an absence beyond `removal_timeout`.
The check of refusals now counts the resuming clients' sends. A run on 20c186d6 had failed it 13 times. That record is lost, and no later run has failed it.

### The check after that fix

The same options with the seed 517733 ran on 8dd3c505, through 554 faults. It **failed** too. No replay omitted a message without a notice, and the checks of order, gaps and duplicates passed.

| Failed check | Count | Cause |
| --- | --- | --- |
| Survivors agree on the last safe messages | 78, in one scenario | 11 daemons were cut off, and the other 13 crashed 0.6 s later. That fits the open part of bug 109, in which the survivors are suspended |
| A stalled reader's unread bytes | 7 | The five listed were above their limits for 1.7 to 4.2 s. Not traced |
| A removal within 11.38 s | 5, in one scenario | Up to 12.1 s, on a busy machine. Not traced |
| The reach of a replay | 2 | An explicit `lost` while two racks could not reach each other |
| An unexpected error | 1 | A slow TypeScript client's send was refused at its receive limit. Not traced |

### Threads and the command

These ran on a91c5c46. After it, the libraries changed only in two lines of TypeScript.

| Test | Result |
| --- | --- |
| Six threads or tasks share one resuming connection, with timeouts, cancellations and messages of up to 1 MB, through 28 crashes, stops and pauses of its daemon. Go, Java, TypeScript, Python, and C with both transports | The connection and a client of another daemon received exactly the 39,274 accepted sends, in the order of their ids |
| `send --reconnect` and `listen --reconnect`, through 25 crashes and stops | All 40,000 lines, once and in order |

### 3ef1fb0 against the new daemons

| Part | Result |
| --- | --- |
| Its Rust and Python libraries in the record check, against d7cc119e | Passed, with 19 faults |
| Its conformance suite, against e6d4c50c, with the election tests in two of six implementations | 396 passed, and 29 failed. 25 forge a token or a lease, or compare a claim's bytes, which the daemon now replaces or limits. 4 expect a stopping daemon to wait for its reader, and pass without that assertion: the reader gets every message from the backlog file |
| Its command | `wait`, `status`, `hosts`, `groups`, `clients`, `send`, `listen`, `reload` and `top` work. **`clients --cluster` fails,** because its query was removed |
| Its files | Its key file, its example and a file with hosts, failure domains and access rules are accepted. **The Debian package's default file is refused,** because it lacks `hosts` |

The changelog lists both failures.
