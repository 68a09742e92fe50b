# Where the time goes on 400 separate hosts

**Question.** At 150,000 sends/s on 400 hosts, how long does each phase of a message take on the median host, on the 90th percentile and on the last one? What are those hosts doing meanwhile, and why are the last ones last?
Does the load hold through `torvane-faults.toml`? One machine cannot tell: its limit is the wake-ups of 400 processes. Fewer hosts cannot either, because a follower's batches depend on the number of its peers, and the tail on the number of hosts.

## Method

400 virtual hosts of 2 cores, the first with 8, at a link MTU of 1,500 and a round trip of 2 ms. Their traffic passes a tunnel that uses the host's own cores. Hosts differ in speed by up to a factor of 2, and from day to day.
Each host sampled `/proc/stat`, each thread's `schedstat` and its network counters once per second, and its daemon's [stages](../docs/internals/data-path-metrics.md#stages) every 5 s. The stages overlap, and two of them include the way back.

**The limit.** An agreed message needs 10 hops in series: to the upstream, to the backups and back, to a member, two for the commit, one on average for the token, two down the feeds, and one to the leaf. At 1 ms each, that is 10 ms.
A safe message omits the backups, and then needs all 8 hops again for the acknowledgements and the release: 16 ms. Bytes add nothing at that scale, but batching does. A batch costs its two hosts 70 µs, so a follower can afford about 7,000 per second, or one per 4 ms to each of its 28 peers. Half an interval at three hops gives **16 ms for agreed messages, and 24 for safe ones.** This count is for hosts that never stall.
The C probe, which has no encryption, clients or safe messages, shows what these hosts do to a simple design.

## Before the changes of the feeds and the safe round

The build is bc9bfbb0 with thin LTO. Each row is one unchecked run at 150,000 sends/s, with p50 / p99 in ms. None refused a send.

| Run | Agreed | Safe |
| --- | --- | --- |
| The limit | 16 | 24 |
| The probe, twice | 114 and over 500 / over 500, with 5% and 21% lost | |
| `torvane.toml`, 20 s after a warm-up of 15 | 47 / 1,114 | 215 / 2,327 |
| The same with 160 replicas, 12 s | 45 / 381 | 285 / 1,417 |
| `torvane-faults.toml`, 58 s, targets included | 40 / 315 | 181 / 909 |

The next two tables are for the first of our runs. Each cell has the median host, the 90th percentile and the last host. They cover 19 s, and omit the last 2 s, which had the longest waits.

| Phase, ms | Limit | A host's typical message | Its slowest 1% | Why the last hosts were last |
| --- | --- | --- | --- | --- |
| Leaf to upstream, and back | 2 | 6.8, 10, 25 | 25, 39, 97 | Slower machines: 0.7 to 1.1 cores of steal time |
| Intake | 2 | 3.3, 3.5, 3.6 | 8.4, 12, 43 | Waiting for its batch interval |
| Backups | 2 | 5.9, 9.4, 17 | 19, 38, 122 | Slower machines, which then lost their role |
| Ordering | 6 | **21, 35, 70** | **73, 130, 196** | Waiting for a feed, on hosts with 0.2 to 0.3 cores of steal time |
| The commit, as a part of that | 3 | 5.2, 7.8, 7.8 | 20, 46, 46 | |
| Payload wait | 0 | 0, 0, 1 | 17, 35, 113 | Waiting for another host's push |
| Stream, and back | 4 | 4.4, 7.6, 13 | 28, 47, over 200 | Slower machines |
| To the client | 0 | 0.2, 0.7, 1.7 | 3.9, 14, 83 | Slower machines |
| Safe round | 10 | **124, 127, 136** | **285, 296, 336** | Every host waits for the same slowest path |

| Cores of 2 | Ring member | Follower | Leaf |
| --- | --- | --- | --- |
| The daemon runs, with its system calls | 0.40, 0.53, 0.53 | 0.48, 0.53, 0.54 | 0.07, 0.09, 0.15 |
| The tunnel sends and receives | 0.38, 0.44, 0.44 | 0.41, 0.42, 0.43 | 0.08, 0.11, 0.14 |
| The clients run | 0.03, 0.04, 0.04 | 0.04, 0.05, 0.06 | 0.04, 0.06, 0.07 |
| Steal time | 0.07, 0.39, 0.39 | 0.12, 0.28, 0.40 | 0.18, 0.75, 1.13 |
| Disk | 0 | 0 | 0 |
| Idle, on the median host | 0.69 | 0.55 | 1.53 |
| The daemon waits for a core, in s/s | 0.29, 0.35, 0.35 | 0.30, 0.39, 0.42 | 0.02, 0.09, 0.29 |
| Mbit/s out | 282, 325, 325 | 300, 346, 371 | 3, 3, 21 |
| Batches/s | 5,600, 5,800, 5,800 | 5,200, 6,100, 6,900 | 280, 330, 1,400 |

About 0.4 cores of a replica's host are in none of these rows, and were not attributed.

- **A quarter of the hosts are busy, and the rest wait for them.** 160 replicas cut a follower's bytes by 38%, but its CPU time by only 9%: batches set the cost.
- **The feeds are the longest phase, and have the longest tail.** The commit itself is a quarter of the ordering.
- **The safe round is not a matter of stalls.** The longest stall was 88 ms, and the round's median is 124. It adds the worst feed, the worst leaf and the way back.

## A follower's host

**Question.** Which code uses a follower's 0.48 cores, what uses the 0.4 cores that no row has, and do the daemon's priority or CPU affinity shorten its waits for a core? One machine has neither the tunnel nor two cores for each daemon. 64 hosts with 40 replicas give a follower about the same batches and bytes.

At 70,000 sends/s, `perf` put half of the daemon's time in the kernel. No function of ours had more than 0.015 cores. The host's virtual network device uses another 0.12 cores in kernel threads.

| Setting | Agreed p50 / p99 | Safe | The daemon's wait for a core, s/s |
| --- | --- | --- | --- |
| Default, three runs | 30 / 110, 37 / 257, 22 / 62 | 84 / 340, 134 / 827, 65 / 152 | 0.21 to 0.24 |
| The daemon on one CPU, and its clients on the other | 26 / 133 | 83 / 350 | 0.25 |
| Default, alternated with the next row | 29 / 87, 37 / 150, 27 / 79 | 88 / 279, 107 / 303, 77 / 274 | 0.22 to 0.24 |
| Every daemon at nice -15 | 23 / 67, 23 / 97, 22 / 66 | 69 / 210, 61 / 168, 64 / 183 | 0.21 to 0.23 |

**Wrong guess.** Neither setting shortens the waits for a core. The higher priority won all three pairs, but those runs also had half the steal time, and the latency of all runs follows their steal time: from 62 ms at 0.07 cores to 257 at 0.22.

## After the changes of the feeds and the batches

**Question.** Do the changes hold on 400 hosts, where the model cannot judge fewer wake-ups? Do 180,000 sends/s hold, and how long are the waits in checked runs with faults, with a failed zone and with weak uplinks?

The build is 0a083120, on other hosts than above, which were better. "Shared wake-ups" is the later commit 74568ef9. No run refused a send.

| Run | Agreed | Safe | Remark |
| --- | --- | --- | --- |
| The probe, twice | 39 / 450, 22 / 317 | | 0.05% and 0.19% lost |
| 150,000 sends/s, 18 s | 31 / 78 | 96 / 224 | Unchecked |
| The same with shared wake-ups | 33 / 104 | 92 / 297 | Unchecked. A follower's daemon falls from 0.41 to 0.36 cores, and its wait for a core from 0.33 to 0.15 |
| 180,000 with shared wake-ups, 14 s | 38 / 88 | 107 / 274 | Unchecked |
| The same with 128 replicas, and 3 feeds for each member | 40 / 116 | 116 / 307 | Unchecked |
| `torvane-faults.toml`, 58 s | 34 / 124 | 110 / 449 | **Violates P10.3,** so the figures are not valid: a late leaf was suspended during another's pause. Waits of 410 to 576 ms, and 757 / 920 in the partition |
| A zone crashes, and restarts after 4 s | 55 / 1,778 | 214 / 2,277 | No violation. Waits of 3.6 s, after the restart |

In the first of our runs, the ordering took 14, 17 and 23 ms for a typical message, and 43, 56 and 82 for the slowest 1%. The safe round took 66 ms, and 147. Weak uplinks were not run.

**What we had missed.** The checker fails a run without faults for any reformation after the warm-up. Each of the four unchecked runs replaced a slow member 8 to 17 s after the formation, and three exchanged members later.
The placement had been tuned for latency alone. The checker stays as it is, and the roles now [move less](slowest-percent.md).

On 64 hosts at 70,000 sends/s, two alternated runs each gave these figures for a median follower. A higher priority gained nothing there, so its three wins above were chance.

| Variant | Daemon, tunnel in cores | Wait for a core | Agreed p99 |
| --- | --- | --- | --- |
| Before 402bd00a | 0.39, 0.35 | 0.25 | 42, 43 |
| 402bd00a, with fewer batches | 0.40, 0.35 | 0.24 | 35, 54 |
| Also one wake-up in a quarter of the batch interval | 0.37, 0.31 | 0.21 | 43, 47 |
| Or one in half of it | 0.33, 0.29 | 0.14 | 30, 45 |
| 402bd00a at nice -15 | 0.41, 0.35 | 0.24 | 37, 39 |

## With stable roles

**Question.** Do checked runs of 60 s pass, with and without faults, now that the roles move less? What does that cost in latency, and do 180,000 sends/s hold for 60 s? The model has no steal time that is as uneven as that of real hosts.

The build is 2ecaebf6 with thin LTO, and the warm-up 5 s. These hosts were poor again: they lost 90 to 118 cores to steal time in all, against 43 to 56 in the previous checked runs.
Each run was checked. None lost or misordered a message, but **each violates P10.3, so no figure is valid** by the benchmark's rule.

| Run | Agreed | Safe | Reformations, suspensions | P10.3 |
| --- | --- | --- | --- | --- |
| The limit | 16 | 24 | | |
| The probe | 122 and over 500 / over 500, with 1.4% and 8.4% lost | | | |
| 150,000 sends/s, 60 s | 41 / 246 | 158 / 770 | 5, 13 | Reformations without a fault |
| The same, another seed | 41 / 199 | 179 / 721 | 1, 19 | The same |
| 180,000 sends/s, 60 s | 67 / 5,079, with 0.14% refused | 750 / 6,160 | 3, 9 | The same |
| `torvane-faults.toml`, 58 s | 39 / 176 | 152 / 696 | 7, 37 | Two other daemons suspended during pauses |

Only two of five runs of the probe gave a result. The waits in the faults were 310 / 388 ms for a leaf's pause, 401 / 447 for a member's pause, 762 / 791 for its crash, 1,274 / 1,380 for its stop, 1,890 / 1,922 for the partition and 870 / 880 for ten crashes.
The runs without faults had waits of 1.3 to 1.5 s too, so those need not be the faults' doing. The first host's records exceeded the limit of the copy, and its reports are lost.

The first run, as the median host, the 90th percentile and the last host:

| Phase, ms | Limit | A host's typical message | Its slowest 1% | Why the last hosts were last |
| --- | --- | --- | --- | --- |
| Leaf to upstream, and back | 2 | 8.3, 11, 16 | 30, 43, 119 | Slower machines: 0.7 to 1.1 cores of steal time, and stalls of up to 149 ms |
| Intake | 2 | 4.1, 5.0, 6.7 | 17, 38, 67 | Waiting for its batch interval |
| Backups | 2 | 7.2, 11, 15 | 23, 42, 65 | Hosts whose role changed, with 0.15 to 0.6 cores of steal time |
| Ordering | 6 | 20, 24, 28 | **102, 138, 264** | Mostly hosts whose role changed. All wait for the members |
| The commit, as a part of that | 3 | 5.6, 8.1, 11 | 26, 49, 57 | Two members with 0.5 cores of steal time, which were then exchanged |
| Payload wait | 0 | 0, 0, 2.3 | 16, 24, 55 | Hosts whose role changed |
| Stream, and back | 4 | 5.0, 7.8, 15 | 36, 69, over 500 | The same |
| Safe round | 10 | **117, 124, 145** | **396, 419, 512** | Every host waits for the slowest |

| Cores of 2 | Ring member | Follower | Leaf |
| --- | --- | --- | --- |
| The daemon runs | 0.38, 0.39, 0.39 | 0.42, 0.46, 0.50 | 0.06, 0.08, 0.11 |
| The tunnel sends and receives | 0.36, 0.38, 0.38 | 0.37, 0.39, 0.42 | 0.08, 0.10, 0.12 |
| Steal time | 0.05, 0.29, 0.29 | 0.06, 0.15, 0.26 | 0.19, 0.69, 1.14 |
| Idle, on the median host. None uses its disk | 0.77 | 0.75 | 1.56 |
| The daemon waits for a core, in s/s | 0.32, 0.36, 0.36 | 0.24, 0.32, 0.40 | 0.02, 0.07, 0.18 |
| Batches/s | 4,500, 4,500, 4,500 | 4,200, 4,700, 5,000 | 260, 320, 420 |

## What stood in the way then

The typical agreed message takes 1.9 times the limit on good hosts, and 2.6 times on poor ones. A safe one takes 4 to 7 times.

1. **Steal time moves between hosts, and the roles follow it.** 56 hosts changed their role in 54 s. Followers were demoted as slow about every 4 s, and members exchanged at 22 and 28 s. Either exchange fails the checker.
2. **Safe messages wait for the slowest leaf, or suspend it.** The worst leaves stall for 10 to 16% of the time. Suspending them fails P10.3 during a pause, and waiting costs the safe round's 400 ms.
3. **The members' event loops are 70% occupied,** by running or by waiting for a core, and every message passes them.
4. **180,000 sends/s held for 14 s on good hosts, but not for 60 s on poor ones.** That run was not traced.

Three sets of hosts differed more than two builds did. So the gain from the first profile to this one is certain only for the cost of a follower, and no run compares the stable roles with their predecessor.

## Without role changes

**Question.** Do the role changes under load lower the latency, or cause its tail? How late are the leaves and members that lose their state, and for how long? The model shows none of these events, and only 400 hosts have the worst of 300 leaves. One build has a switch for each rule, and traces its inputs.

The build is d7cc119e with those switches. Each row is one unchecked run of 20 to 40 s, and the hosts lost 62 to 81 cores to steal time in all. The probe ran once, with 124 / over 500 ms and 1.6% lost. From the fourth row on, no member was exchanged while there were clients.

| Variant | Agreed | Safe | Demotions as slow, suspensions, members replaced |
| --- | --- | --- | --- |
| Unchanged | 42 / 363 | 168 / 1,049 | 12, 4, 1 |
| No role changes, and no suspension for lateness | 60 / 10,879, 3% refused | 418 / 13,107 | |
| Also no relief of weak followers | 3,736 / 20,709, 19% refused | 6,423 / 23,069 | |
| **A follower leaves at twice the threshold,** without a further second. Two runs | 40 / 110, 46 / 157 | 132 / 393, 167 / 494 | 9, 5, 1 and 9, 3, 0 |
| Also exchanges that follow the steal time within 3 s | 41 / 143 | 147 / 500 | 11, 8, 0 |
| Instead a demotion at a lag of 160 ms, not 500. Without and with those exchanges | 2,802 / 10,748, 58 / 1,229 | 4,555 / 12,386, 254 / 1,974 | Over 100 and 28 demotions for lag |
| The fourth row with **the credit against false slow links** | 50 / 218 | 182 / 922 | 19, 2, 1, with the most steal time |
| That with the faster exchanges and 140 replicas | 47 / 135 | 163 / 498 | 16, 3, 1 |

**Wrong guess:** that the role changes cause the tail. They are the cure. A host's steal time rises from 0.05 to 1.2 of its 2 cores within a second, and stays there after it has lost its role. That happens to some follower about every 2 s, and a follower needs 1.3 cores. It falls behind until its demotion, and every safe message waits with it. All but one of the 19 demoted followers in one run had 0.5 cores of steal time or more.

| A follower's steal time in one second, cores | Under 0.1 | 0.1 to 0.2 | 0.2 to 0.35 | 0.35 to 0.5 | 0.5 to 0.75 |
| --- | --- | --- | --- | --- | --- |
| Share that reached 0.8 within 5 s | 0.2% | 2% | 5% | 9% | 30% |

So the steal time predicts little, and faster exchanges gained nothing. A lower limit of the lag starts a cascade: each demotion moves load to followers that already lag.

The traces also showed that every leaf that was suspended as late counted as being on a slow link. [Bug 2367](bug-2367-roles-move-without-a-fault.md) has that, and the other causes of the suspensions.

## Earlier backups and fewer pings

**Question.** The model does not show a host's tunnel or its waits for a core well. Do the followers' earlier backups, the longer batches of a replica that waits for a core, and the direct acknowledgements change a follower's CPU time or the latency on real hosts? 64 hosts with 40 replicas suffice for that.

Seven alternated pairs of 12 to 15 s at 70,000 sends/s, unchecked, showed no cost, and no gain beyond the noise. The longer batches and the fewer pings were in the second build too.

| Build | A follower's daemon, cores | Agreed p99: median, worst | Safe p99 |
| --- | --- | --- | --- |
| 3b2cb2bd | 0.38 to 0.43 | 92, 208 | 281, 461 |
| 34a6ee5c | 0.40 to 0.43 | 77, 158 | 175, 270 |

## The last check

**Question.** Does the final build pass three checked runs of 60 s on 400 hosts, and one with faults? How does it compare with the probe on the same hosts, and do 180,000 sends/s, a zone's failure and weak uplinks hold?

The build is e6d4c50c with fat LTO, on new hosts that lost 65 to 81 cores to steal time. The five runs of the probe alternated with ours.

| Run | Agreed | Safe | Reformations, suspensions, demotions as slow | Checker |
| --- | --- | --- | --- | --- |
| The limit | 16 | 24 | | |
| The probe, four runs | 50 to 94 / 361, and three times over 500, with 0.5 to 2.3% lost | | | |
| The probe's fifth run | 75% lost, so it does not count | | | |
| 150,000 sends/s, seed 91701 | 34 / 86 | 96 / 477 | 0, 0, 13 | Passed |
| Seed 91702 | 34 / 80 | 96 / 352 | 0, 1, 10 | Passed |
| Seed 91703 | 32 / 72 | 90 / 391 | 0, 0, 9 | Passed |
| `torvane-faults.toml`, 70 s | 36 / 155 | 96 / 631 | 9, 23 and at least 8. Only the targets were suspended | Passed |
| 180,000 sends/s | 46 / 157 | 137 / 508 | 3, 0 | **Violates P10.3** |
| A zone crashes and restarts, 14 s | 102 / 2,589 | 741 / 3,244 | 5, 134 | Passed, with waits of **5.0 s** |
| 100 hosts capped at 250 Mbit/s each way, 15 s | 1,311 / 6,783 | 2,884 / 8,159 | 30 demotions | Unchecked. **0.9% refused,** and no recovery |

The three members that left at 180,000 sends/s had had 0.4 to 0.9 cores of steal time for at least 4 s. In the run with faults, two new followers with hardly any steal time were demoted as slow within 5 s of their promotion. The zone's wait was 3.7 s on better hosts with 0a083120, and no run compares the two builds.

The first run, for all hosts together. The report does not keep the phases of each host:

| Phase, ms | Limit | Median | Slowest 1% |
| --- | --- | --- | --- |
| Leaf to upstream, and back | 2 | 5.2 | 24 |
| Intake | 2 | 3.0 | 13 |
| Backups | 2 | 5.5 | 16 |
| Ordering | 6 | 15 | 34 |
| The commit, as a part of that | 3 | 4.7 | 12 |
| Payload wait | 0 | 0 | 13 |
| Stream, and back | 4 | 3.8 | 22 |
| Safe round | 10 | **63** | **419** |

| Cores of 2: the median host, the 90th percentile and the last | Replica | Leaf |
| --- | --- | --- |
| The daemon runs | 0.43, 0.47, 0.51 | 0.07, 0.10 |
| The tunnel, the kernel and the clients | 0.82, 0.87, 0.91 | 0.22, 0.30 |
| Steal time | 0.07, 0.17, 0.34 | 0.19, 0.52, 1.17 |
| Idle. None uses its disk | 0.67, 0.80, 0.86 | 1.55, 1.75, 1.87 |
| Mbit/s out | 293, 322, 374 | 3, 4 |

The typical agreed message takes 2.1 times the limit, and a safe one 4 times. These stand between that and a p99 of 50 / 100 ms:

1. **A follower has only 0.67 idle cores,** so a burst of steal time overloads it, and all safe messages wait until its demotion. Two thirds of its work is outside the daemon, and follows its 293 Mbit/s and 4,800 batches/s.
2. **The safe round waits for the worst leaf,** and a tenth of the leaves lose over half a core.
3. **Ordering is the longest phase of an agreed message,** and two thirds of it are outside the commit.
4. **Many weak replicas at once** leave too few good ones, whether a zone has failed or the uplinks are capped.

## A late follower's queue

**Question.** When a follower loses half of its CPU time, where do its datagrams wait: in the tunnel, in its socket, or in the daemon? A second socket or a priority can only help in the last two. How often is a datagram lost? One machine has neither the tunnel nor uneven steal time. 100 hosts with 50 replicas suffice.

The build is f3dab886 with a trace of sampled safe rounds. Each host also sent a timestamped datagram to three others every 50 ms, and read the kernel's receive time. These hosts were good, with 5 to 8 cores of steal time in all. Both runs were checked.

| Run | Agreed | Safe | Safe round | Demotions |
| --- | --- | --- | --- | --- |
| 70,000 sends/s, 45 replicas, 30 s | 26 / 62 | 61 / 153 | 38 / 126 | 1 |
| 85,000 sends/s, 40 replicas, 60 s | 28 / 57 | 62 / 107 | 36 / 71 | 0 |

None of 680,000 probes was lost. Their delay exceeded the path's minimum by 0.5 ms at the median, and by 6 to 8 ms in the slowest 1%.
A host with one core of steal time had 7 to 11 ms more before its socket, and 3 to 6 ms on the way out. So losses do not set the round's median, and a part of a late host's queue is beyond the daemon's reach. No follower fell far behind in these runs.

## Offers and early demotions on 100 hosts

**Question.** Do the offers of safe payloads shorten the round's tail on real hosts, where a part of the queue is in the tunnel? How often would the early demotion remove a follower that recovers by itself? The host model was fitted to neither. Good hosts have few late followers, so some runs take 60% of both cores of eight hosts, for 5 s each.

[The offers](safe-offers.md#what-each-part-gains) and [the demotions](demotion-budget.md) have those runs. One run of each variant did not separate either from the noise.

## The merged changes on 400 hosts

**Question.** Do the budget, the offers and the held admissions shorten the tail at the full size, against 19671fec on the same hosts? Does every resuming client of a zone or of a quarter get its messages, and how long do the others wait? The tail is the worst of 400 hosts, and the load of a mass restart grows with their number.

The build is 8b753b12 with thin LTO. The hosts' steal time doubled within these twelve minutes, so only the first two rows compare.

| Run | Agreed | Safe | Steal time, cores | Demotions as slow | Checker |
| --- | --- | --- | --- | --- | --- |
| `torvane.toml`, 30 s | 36 / 108 | 100 / 261 | 62 | 15 | Passed |
| The same with 19671fec | 33 / 98 | 97 / 696 | 77 | 7 | Passed |
| `resuming-quarter.toml` | 48 / 416 | 133 / 1,114 | 91 | 16 | A member was replaced |
| `resuming-zone.toml` | 50 / 598 | 154 / 1,057 | 88 | 1 | Passed |
| `torvane-faults.toml` | 47 / 231 | 134 / 602 | 115 | 25 | Passed |
| `torvane.toml` with 150 replicas, 20 s | 44 / 124 | 148 / 360 | 127 | 10 | A member was exchanged |
| With 100, and no early demotion | 47 / 124 | 133 / 492 | 112 | 4 | The same |

No resumption failed, but the replays needed 26 and 28 s. Their readers [discarded most of what was served](bug-3302-restart-of-many-clients.md#on-400-hosts), which no smaller run had shown.

## The comparison with 19671fec

**Question.** With the later fixes of the replays and the stall window, do the required figures hold in alternated, checked runs on the same 400 hosts? One pair was within the noise for agreed messages, and the fault workloads have no baseline on equal hosts.

The new build is 90bf7e98, and both have fat LTO. These hosts were poor: they lost 102 to 141 cores to steal time. Each row is one checked run of `torvane.toml` for 25 s, in the order of the runs.

| Build | Seed | Agreed | Safe | Longest wait | Demotions as slow | Checker |
| --- | --- | --- | --- | --- | --- | --- |
| The limit | | 16 | 24 | | | |
| 19671fec | 7101 | 51 / 171 | 166 / 573 | 1,118 | 8 | Passed |
| New | 7101 | 48 / 112 | 130 / 291 | 648 | 17 | **Violates P10.3:** a member was exchanged |
| New | 7102 | 51 / 140 | 143 / 322 | 613 | 15 | Passed |
| 19671fec | 7102 | 45 / 118 | 134 / 481 | 848 | 10 | Passed |
| 19671fec | 7103 | 43 / 139 | 135 / 709 | 1,344 | 10 | Passed |
| New | 7103 | 44 / 109 | 122 / 322 | 777 | 9 | Passed |

The median safe p99 is 322 against 573 ms, or 0.56 times, with or without the failed run. The agreed one is 112 against 139, which is within the spread of the runs.

| Target | Required | Result, and 19671fec | |
| --- | --- | --- | --- |
| Safe p99 | 0.6 times | 0.56 times | Met. The goal of 50 / 100 ms is not |
| A zone crashes and restarts | 2 s | Until 2 s after the restart, 1.7 s against 6.5. But the joins now come later: over all 14 s, 5.0 s against 6.7, and the highest p99 of a second is 2.4 s against 4.9 | **Missed** |
| `torvane-faults.toml` | 0.6 s, no healthy daemon loses its role | 0.45 to 1.2 s, against 0.3 to 1.1. 25 demotions against 12 | **Missed,** and no gain |
| `resuming-quarter.toml` | 300 ms, no reformation | 330 ms at the exits, and up to 1.9 s for 5 s at the restart. A member was exchanged before the fault. Every client was live after 11.7 s | **Missed.** 19671fec did not run on these hosts |
| `resuming-zone.toml` | Live within 20 s | No `history_unavailable`, and live after 24 s. The p99 of a second was 1.4 to 3.4 s for the run's last 14 s | **Missed** |
| `resuming-rack.toml` | The same | No `history_unavailable`. Live after at most 16 s, and no second had a p99 above 0.6 s | Met |
| Weak uplinks, in the model | The full load within 5 s | The rate after 3.5 to 5 s, with a backlog that had not drained | **Missed** |
| One machine | 1.0 times 3ef1fb0 | [1.13 times](bug-2480-one-machine-is-slower.md#at-the-full-size) | **Missed** |

The last run of the new build, for all hosts together. The report does not keep the phases of each host:

| Phase, ms | Limit | Median | Slowest 1% | 19671fec, the run before it |
| --- | --- | --- | --- | --- |
| Leaf to upstream, and back | 2 | 6.8 | 32 | 6.3 / 31 |
| Intake | 2 | 3.7 | 15 | 3.4 / 15 |
| Backups | 2 | 6.8 | 21 | 6.6 / 21 |
| Ordering | 6 | 20 | 44 | 19 / 44 |
| The commit, as a part of that | 3 | 6.3 | 17 | 6.0 / 20 |
| Payload wait | 0 | 0 | 15 | 0 / 16 |
| Stream, and back | 4 | 5.0 | 30 | 4.7 / 29 |
| Safe round | 10 | **80** | **285** | 96 / 671 |

| Cores of 2: the median host, the 90th percentile and the last | Replica | Leaf |
| --- | --- | --- |
| The daemon runs | 0.43, 0.47, 0.52 | 0.07, 0.09, 0.14 |
| The tunnel, the kernel and the clients | 0.78, 0.87, 0.92 | 0.22, 0.30, 0.37 |
| Steal time | 0.09, 0.22, 0.36 | 0.31, 0.84, 1.11 |
| Idle. None uses its disk | 0.68, 0.82, 0.99 | 1.38, 1.72, 1.86 |
| Mbit/s out | 294, 330, 362 | 3, 3, 63 |

On these hosts, the typical agreed message takes 2.8 times the limit, and a safe one 5 times. These stand in the way:

1. **A release waits for the stalled host itself.** A tenth of the leaves lose over 0.8 cores, and [the traces](safe-offers.md#what-stands-in-the-way) end with those. No second path can avoid that.
2. **A follower still has only 0.7 idle cores.** [Its traffic](follower-traffic.md) has no avoidable part, and more replicas gained nothing.
3. **Joins and replays use those cores.** After a zone's restart, two thirds of the followers serve them, and the refill is [slow](bug-2261-restart-of-a-zone.md#what-remains).
4. **Members are exchanged for their scores.** That occurred in 4 of the 8 runs of the new builds without a daemon's fault, and in none of the 4 of 19671fec. Each such run had over 110 cores of steal time. That is [bug 4860](bug-4860-steal-time-exchanges-members.md).

## After the fixes of the history and the readers

**Question.** Replicas now move segments and copy a crashed holder's history, which only 400 hosts with a full history can put under the real load. Do those cost latency or a resumption? Does the fix of [4860](bug-4860-steal-time-exchanges-members.md) end the exchanges of members, and what does 19671fec need for `resuming-quarter.toml` on the same hosts?

The build is ea5b2dce, with fat LTO. **The first host's reports were lost,** because the hosts were returned before a failed copy was noticed. So there are no latencies, and no verdicts of the last three runs. The other columns are from the daemons' logs.

| Run, in this order | Checker | Failed resumptions | Members exchanged after the joins |
| --- | --- | --- | --- |
| `torvane.toml`, 65 s, which fills the history | Passed | | 0 |
| `resuming-zone.toml` | Passed | 0 | Only after the fault |
| `resuming-quarter.toml` on 19671fec | **6 violations** | 5, as `lost` | 0 |
| `resuming-quarter.toml` | Passed | 0 | 0 |
| `torvane.toml`, 25 s | Passed | | 0 |
| The same on 19671fec | Unknown | | 0, and one replaced for packet loss |
| `resuming-rack.toml` | Unknown | 0 | Only among the faults |
| `torvane.toml`, 25 s | Unknown | | 0 |

So none of the 4 new runs without a daemon's fault exchanged a member, against 4 of 8 before the fix, on other hosts. What the moves and the copies cost in latency remains unmeasured.
