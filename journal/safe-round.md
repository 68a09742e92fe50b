# The waits in the ordering and in the safe round

## Problem

On 400 good hosts, the ordering took 14 ms and the safe round 63, against [limits](where-the-time-goes.md) of 6 and 10.

All figures are from `load --few-groups --preset contended --warmup-s 0.5 --duration-s 1.2`, at 150,000 sends/s. Latencies are p50 / p99 in ms. Any change of the code moves a seed's p50 by about 1 ms, and its p99 by about 4.

A temporary patch traced 199 safe rounds of seed 1, from the leader's application of the payload. No round waits for an earlier one: acknowledgements are cumulative.

| Mean ms until | The mean daemon | The daemon whose acknowledgement was last |
| --- | --- | --- |
| Its upstream has applied the payload | 5.4 | 10.9 |
| The earlier items have their pushes | 1.3 | 3.7 |
| The stream's batch leaves | 1.3 | 4.1 |
| The daemon has the payload | 3.5 | 15.6 |
| Its upstream has the acknowledgement | 2.8 | 10.2 |
| The feed's batch leaves | 1.9 | 3.1 |
| The ring member has it | 2.8 | 6.3 |
| The leader has applied it | 15.1 | 12.1 |

## A follower sends before it applies

A follower's poll read its input, applied the new entries, built the streams' batches, and only then sent the backups, their answers and the released records. Those do not depend on the entries, and every message passes three such polls.
They now leave first. That also lowers the measured queueing delay, so the batch intervals shrink, and a follower sends 10% more batches.

| Seed | Agreed, before | After | Safe, before | After | Mean of `backups`, before and after |
| --- | --- | --- | --- | --- | --- |
| 1 | 44 / 90 | 41 / 87 | 110 / 150 | 105 / 141 | 8.7, 7.1 |
| 2 | 44 / 91 | 39 / 83 | 110 / 168 | 103 / 151 | 8.6, 6.9 |
| 3 | 44 / 90 | 41 / 83 | 112 / 156 | 105 / 144 | 8.9, 7.4 |
| 4 | 50 / 105 | 46 / 101 | 122 / 180 | 115 / 177 | 8.9, 7.2 |

## Late acknowledgements go to all members

The last acknowledgement waited for its feed's batch, and then 2.5 hops for its member to forward it. A follower now sends it to all members at once if the log already has that position from most daemons, so the next token holder orders it.
The record and the rule for the release are unchanged. Each member receives about 450 more batches/s, and the agreed latency stays within the noise.

| Seed | Mean of `safe_round`, before | After | Safe, after |
| --- | --- | --- | --- |
| 1 | 64.4 | 61.3 | 104 / 142 |
| 2 | 65.2 | 61.8 | 100 / 147 |
| 3 | 63.8 | 60.0 | 100 / 149 |
| 4 | 70.5 | 66.3 | 110 / 156 |

With seed 1, a threshold of 30% of the daemons gave 61.2 for twice the batches, and every second member as the destinations 64.0. A prototype with 10% added 1,800 batches/s to each member, and 4 ms to the agreed p50.

## A safe message starts its intake's batch

A safe message needs no backups, but waited for the intake's interval with the agreed ones. It now ends that wait, at most once in an interval, which bounds the batches under any share of safe messages.
The safe p50 of the four seeds became 98, 95, 99 and 110 ms, which is 3 ms less on average. The p99 and the agreed latency stayed within the noise. A prototype that postponed the next batch by the saved time added 1.5 ms to the agreed p50.

## Result

| Mean of the seeds | Agreed | Safe |
| --- | --- | --- |
| `contended`, four seeds, before | 45 / 94 | 113 / 164 |
| With the three changes | 42 / 87 | 100 / 148 |
| `cloud`, seed 1 and 0.5 s, before | 11.0 / 15.9 | 23.9 / 28.6 |
| With the three changes | 10.6 / 15.2 | 22.4 / 27.0 |

**The goal of 50 / 100 is missed.** The stalls on the path of the last daemon, which is another one in each round, take over half of the round. Every further batch lengthens all queues, so no shorter interval gains.

## Not kept

Each row is one run of seed 1 without the three changes, which had 44 to 46 / 90 to 92 for agreed messages, and 110 to 112 / 150 to 154 for safe ones.

| Variant | Agreed | Safe |
| --- | --- | --- |
| Streams' interval times 0.6, and 1.5 | 45 / 92, 47 / 95 | 111 / 153, 116 / 165 |
| Feeds' interval times 0, 0.3 and 2 | 45 / 93, 44 / 88, 48 / 93 | 112 / 157, 107 / 145, 115 / 155 |
| Intake's interval times 1.4 | 47 / 93 | 112 / 154 |
| Pushes wait for 0.4, and 0.9, of the ring's delay | 48 / 98, 44 / 89 | 117 / 164, 110 / 150 |
| No shared wake-ups on followers | 44 / 92 | 110 / 155 |
| A leaf reads its clients' requests at once | 45 / 91 | 112 / 156 |
| A late backup is bypassed after 0.6 times the wait | 46 / 92 | 113 / 155 |
| No second extra replica | 47 / 94 | 112 / 159 |
| Records are forwarded 2 hops ahead | 45 / 90 | 110 / 154 |
| One more member acknowledges each entry | 45 / 92 | 111 / 160 |
| An entry goes first to the members that acknowledge it. `commit` fell by 0.4 ms | 45 / 91 | 111 / 153 |
| One floor for each member in an entry | 44 / 90 | 111 / 152 |

**A follower that loses its CPU time** causes the longest waits on real hosts. With three followers at 2.5 times the cost, the model has a safe p99 of 350 to 560 ms until their demotion.
The guess was a backlog of unapplied entries. In the model none waited for 10 ms, so the queue is before the daemon's read. Avoiding a late backup ten times as long moved that p99 from 558 to 487 and from 354 to 317, but at twice the cost from 160 to 205.

**Not built: sending a safe payload before its ordering.** That would save about 13 ms. A daemon would then hold uncommitted payloads, which the [tail](bug-109-survivors-differ.md) must exclude. [Offers](safe-offers.md) later added a path around a slow upstream.
