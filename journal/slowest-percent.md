# The slowest 1% without a fault

## Problem

On 400 virtual hosts at 150,000 sends/s, the agreed p99 was 173 ms in the best run and seconds in others, and a safe round took 92 to 142 ms at the median. Latencies below are p50 / p99 in ms.

**Wrong guess:** that long stalls of the hypervisor cause this, and that late leaves must be suspended sooner. A real-time thread on each virtual core measured the stalls for 25 s under the full load:

| Hosts, by steal time | Steal, cores | Wake-ups per core and second, of 250, that were late by 3, 12 and 48 ms | Longest, ms |
| --- | --- | --- | --- |
| Leaves, second quarter | 0.14 | 0.8, 0.04, 0 | 32 |
| Leaves, 75 to 90% | 0.62 | 10, 0.6, 0.005 | 77 |
| Leaves, worst 3% | 1.03 | 26, 2.0, 0.024 | 115 |
| Followers, third quarter | 0.15 | 2.7, 0.26, 0 | 33 |

Steal time comes in waits of a few ms at each wake-up. Delays of hundreds of ms therefore had to be the protocol's own.

## The model

The preset `contended` adds such waits, and a daemon's wait for the tunnel's thread after each send. A first attempt only lengthened the stalls that come with work: with 100 ms no cluster formed, and with 60 ms it was overloaded, unlike the real one.
The model has no idle paths, because their delay is unmeasured and a run is shorter than their timeout. A [scripted test](keepalives.md) covers them.

| Before any change below | Real hosts, the median one | `contended`, seed 1 |
| --- | --- | --- |
| Agreed p50 | 40 to 47 | 44 |
| `to_upstream`, `backups`, `stream` | 7 / 25, 6 / 19, 4 / 23 | 6 / 25, 6 / 20, 4 / 21 |
| `ordering` | 21 / 73 | 22 / 55 |
| `safe_round` | 124 / 285 | 76 / 185 |
| Steal of a follower and a leaf, cores | 0.12, 0.18 | 0.12, 0.23 |

It was fitted to that run, and its worst followers are still too good: real hosts lose more to steal time once they have a role.

## Causes

Each simulated figure is one run of `load --few-groups --preset contended`, of 1.5 to 2 measured seconds.

| Cause | How we knew | Change | Gain |
| --- | --- | --- | --- |
| A poll applied only 2 ms of the log, because its budget counted the payloads outside the log | Real followers whose thread ran or waited for over 85% of the time had an `ordering` of up to 58 / 285, but answered backups in 12 ms | The budget counts a sixteenth of them | With a larger budget, `ordering` went from 22 / 55 to 21 / 52. On a saturated model it went from 44 / 105 to 44 / 88, but `backups` rose from 12 to 16 |
| A feeder sent only what it had applied | An idle host behind a busy relay had an `ordering` of 42 / 105 | It sends each committed entry first, after checking its CRC | 2 to 3 ms of the agreed p50 |
| A link that had stopped pushing postponed a fetch by twice its round trip, with the delayed acknowledgements | After each change of the followers, some stream waited 200 ms for a payload that nobody had requested | The round trip of the last batch counts | With an exchange, the safe p99 fell from 263 to 175. The second build also had longer batch intervals |
| A leaf's score promised too much | Leaves with 10 to 60‰ of steal time had 120 to 340‰ as followers, and were exchanged again | A leaf's steal time counts as higher by the replicas' median | Not measured alone. An exchange now needs about 340‰ instead of 250‰ |
| A burst demoted a follower as slow | All 17 such demotions in two real runs were at 2.0 to 3.8 times the threshold, which demoted at once | Up to four medians above that, the lateness must last for 1 s | All but two of them were within that bound. [Reverted](where-the-time-goes.md#without-role-changes): those followers had lost most of a core |
| The same late leaves were suspended again and again | One had 6 suspensions in 25 s | The backoff doubles up to 5 s, and the moves that restart it become rarer | Not measured under load |
| The initial joins demoted the best followers | [Bug 2240](bug-2240-common-lag-demotes-followers.md) | | |

**A mistake.** The burst first had the 2 s of a marginal delay, after any excuse for an unusual load. With a quarter of the uplinks at 250 Mbit/s, only 5 of about 23 weak followers had then been demoted as slow after 5 s. The second now counts from the start of the lateness.

## Where a safe round's time goes

The daemon whose acknowledgement came last, as means over 60 rounds in each of two runs with a `steal_ratio` of 0.1, after these changes:

| Step | ms |
| --- | --- |
| Until its upstream has applied the payload. The median replica needs 6 | 15 to 21 |
| Behind a missing push | 2 to 3 |
| Its stream, and its answer. The median daemon needs 9 | 29 to 32 |
| The last wait for a feed's batch | 2 to 3 |
| Until the log has the acknowledgements | 16 |

Two thirds are the wake-ups of the worst of 91 followers and 300 leaves, and it is another host in nearly every round.

| Option | Assessment |
| --- | --- |
| Acknowledgements outside the feed's batches | Not built. It saves 3 of 70 ms, and adds batches to the ring members |
| Suspend a late leaf sooner | Not built. Without the four last daemons of each round, the last answer would come after 39 instead of 51 ms, but they are not the same four. The checker also rejects a run in which a suspension coincides with another daemon's pause |
| A second source of the log for each follower behind a relay | Not built. From the traced arrivals, the earlier of two relays would take 4.0 / 18 instead of 4.8 / 23 ms, and the last follower 18 instead of 20. It would add a third to those followers' input |
| Snapshots from another replica than the leader | Not built. It needs a second path for the checks of a copy, and fewer exchanges remove most snapshots |

## On 400 hosts again

With these changes and longer batch intervals, one unchecked run had 31 / 78 ms for agreed messages and 96 / 224 for safe ones, and a `safe_round` of 63 / 151. The probe's p99 on those hosts was 317 and 450. They were other hosts than before, and no run there lacked the keepalives.

But the checker rejects a reformation without a fault, and a suspension during another daemon's pause. Both still occurred. The changes below have run only in the simulator, whose model of hosts shows neither.

| Seen in five runs | Cause | Change |
| --- | --- | --- |
| Up to 0.6 suspensions per second, of leaves with a mean round trip of 16 ms. The round's p99 was the same with 2 as with 10 | The worst of 300 leaves has far more than twice the mean jitter | Both limits of a leaf grow by 12 times the mean jitter, up to 120 ms. The factor is an estimate, from the model's mean peak delay of 18 ms |
| A member left as slow during the initial joins of every run | Probably, the intakes keep the pace of the second slowest member, and the slowest then looks stalled | One that advances has 2 s more while a second one lags. No test has that case |
| A member left for pings of 19 ms | The median was over 3 ms | Without a backlog, its threshold has six medians instead of two |
| Up to 2 members in a run and 0.4 followers per second were exchanged | Steal time of 250 to 390‰, on hosts that had had 10 | Under load it has half the weight. Higher gains were tried first, and kept a host of half the speed in its role |

In the model, a follower with far more steal time than its score had shown still fell behind until its demotion. A budget of 1.5 MiB for each poll of a follower lowered the agreed p99 of two such runs from 453 and 240 to 213 and 158.

## Stalling hosts and weak uplinks

Seed 1, before the changes of the previous section.

| Hosts | Warm-up | Agreed | Safe | Role changes |
| --- | --- | --- | --- | --- |
| Undisturbed | 1.5 s | 44 / 91 | 111 / 159 | None |
| A tenth pause for 50 ms every 300 ms, and only the others count | 10 s | 41 / 93 | 121 / 162 | 10 exchanges after 6 s, and one suspension |
| A quarter have uplinks of 250 Mbit/s | 5 s | 55 / 856 | 658 / 1,082 | 24 slow followers and 2 members |

With weak uplinks the ordered rate was 131,000 to 147,000 in the first four seconds and then full, but the backlog lasts for over 6 s ([bug 2260](bug-2260-slow-recovery-from-weak-uplinks.md)). The load's start excuses every queue for 2 s, only a sixth of the replicas may leave at once, and no score shows a leaf's uplink.
