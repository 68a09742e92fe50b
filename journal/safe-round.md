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
