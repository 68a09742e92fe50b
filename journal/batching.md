# Batching on the stream and the submit path

## Problem

With 400 daemons on one machine, wake-ups set the cost. A leaf's wake-up takes about 45 us before it has done anything, because its pages are cold, and the ring member that sends to it pays about 25 us more.
The kernel also stops looking for an idle CPU when the machine is busy: no run used more than about 25 of the 32 cores. Below that load latency is a few batch intervals, and above it seconds.

All figures are single runs of 4 to 6 s on a 32-vCPU AMD EPYC virtual machine whose host had other tenants. Runs of one setting differed by more than some of the differences shown.

## Stream: how far apart are one leaf's batches?

| Policy | `torvane.toml`, agreed p99 | `torvane-light.toml`, agreed p99 |
| --- | --- | --- |
| By backlog only: send whatever is there | Not run | 7.7 ms |
| Fixed, 2.6 ms | Not held: 4,489 ms | 7.0 ms |
| Fixed, 3.5 ms | Not held | |
| Fixed, 4.3 ms | Not held: 1,212 ms | |
| Fixed, 6.1 ms | 20.1 ms | |
| 6 times the acknowledgements' queueing delay | 79.9 ms | 3.6 ms |
| 10 times that | 18.7 ms | |
| 14 times the read delay beyond 100 us | Not held | 4.9 ms |
| 24 times that | Not held | 6.9 ms |
| 32 times the read delay beyond 180 us | 13.6 ms | 3.8 ms |

No fixed interval suits both loads. The limit is a token bucket over all of a member's leaves, so a lightly loaded member sends at once.

The queueing delay of the acknowledgements worked, but it includes the network's jitter, and would lengthen batches on hosts that have CPU to spare. The *read delay* is the time from a datagram's
kernel timestamp until the daemon reads it, at the leaf plus at the member. It measures only the wait for a CPU.

**Wrong guess:** that the read delay is enough. The three rows that were not held with it had saturated ring members beside idle leaves. The leaves read at once, the interval stayed near 3 ms, and the members
spent their time on wake-ups while their backlog grew. The interval is therefore also at least twice the age of the member's oldest unapplied entry. Both terms are capped at 12.5 ms.

## Submit path: does a client's request wake a leaf?

| Policy | Result |
| --- | --- |
| Always | 150,000 more wake-ups/s. Each costs the sender 7.7 us, which was a third of the generator's CPU |
| Not while datagrams arrive regularly, judged by the leaf | See `event-loop.md`. Under overload arrivals are irregular, so it switched off exactly when it was needed: 300,000 leaf iterations/s |
| Not while the upstream states that it paces its batches, or while an earlier request is 25 ms old | Chosen. 164,000 leaf iterations/s at a similar load |

A deferred request leaves with the acknowledgement of the next batch. That adds half an interval on average, and nothing at light load.

## Scheduling classes

| Change | `torvane.toml` |
| --- | --- |
| Ring members under `SCHED_FIFO` | Rotation fell from 5.7 to 1.1 ms, but the leaves that a member had woken waited behind it on its CPU: 31 to 66 suspensions in three runs |
| Leaves under `SCHED_BATCH` | Held twice with 72 to 82 ms where the default did not, and failed once on a disturbed machine. Not adopted, because a leaf would wait behind its host's applications |
| Ring members at nice 0 instead of -10 | Rotation 12.3 ms instead of 6.9 on a disturbed machine, and no clear difference on a quiet one |

## Acknowledgements defeated the pacing

With the interval at its cap of 12.5 ms, the leaves still ran 133,000 iterations/s instead of about 35,000, and the highest rate stayed at 167,000 sends/s. An upstream acknowledged records after 5 ms, or at once when they had
a backlog, and each acknowledgement took the waiting items along. No interval above 5 ms had ever been in effect, and under overload almost none.

The acknowledgement delay now grows with the interval, and the leaf adds the interval to its retransmission timeout. The leaves fell to 71,000 iterations/s, and the highest rate rose to 208,000 sends/s.
Because long intervals now take effect, the read delay's factor went from 32 to 24, and its term is capped at 6 ms.

## Longer batches for twice the load

A leaf's wake-up costs 45 to 145 us, depending on what counts as fixed. At 300,000 sends/s a leaf receives 60 KB, the size at which a batch left at once, every 7 ms, so no longer interval took effect.
A batch is now full at 256 KB, and both terms of the interval are capped at a sixth of `suspicion_timeout`. Leaves fell from 0.032 to 0.028 cores under overload. `ring-member-threads.md` has the rates.
At 150,000 sends/s, time slices showed no difference: p50 16.4 against 17.2 ms on a disturbed host.

## Avoiding the wake-up's interrupt

Waking a leaf takes a ring member 14 us, a sixth of its time. Medians of nine 1 s slices of one `torvane.toml` run, on a disturbed host whose slices ranged from 14 to 225 ms:

| Change | Agreed p50 / p99, ms | Daemons' cores |
| --- | --- | --- |
| None | 11.9 / 37 | 19.5 |
| A leaf sleeps until 5% after its next batch is due, without watching its socket ("Try waking leaves by timer, and a short scheduler slice") | 15.9 / 57 | 19.0 |
| A ring member polls for 300 us before it sleeps | 14.3 / 56 | 22.3 |
| Both | 16.4 / 53 | 21.7 |

The timer saves a member 0.07 cores, and its margin costs more latency than that returns. A scheduler slice of 100 us for ring members gave a p99 of 47 ms against 21, in single runs. None was kept.

## Light load: safe payloads behind other items

A safe payload wakes all 43 leaves of a member, which takes about 1 ms, and agreed items wait behind those batches. Medians of eight 1 s slices of one `torvane-light.toml` run, whose slices ranged from 4.2 to 8.6 ms:

| Change | Agreed p50 / p99, ms | Daemons' cores |
| --- | --- | --- |
| None | 2.50 / 6.4 | 18.8 |
| For 1 ms, a stream with only safe payloads follows the others | 2.42 / 5.5 | 19.1 |
| Such a stream waits 1.5 ms | 2.57 / 5.7 | 17.9 |
| 3 batches per iteration instead of 6 | 2.50 / 5.7 | 19.2 |
| Every batch on the fan-out thread | 2.31 / 5.4 | 20.9 |

No difference exceeds the spread, so none was kept.

In two sets of slices at the main job's load, on a disturbed host, a factor of 12 for the read delay instead of 24 lowered the p50 by 1.5 and 1.9 ms, and the p99 moved both ways. The factor stayed.
