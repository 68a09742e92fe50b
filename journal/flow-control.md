# Backpressure and overload

## Problem

At 4 times the main job's rate, sends must be refused, nobody may be suspended, throughput must hold, and latency must recover within 2 s. A single paused leaf must not slow anybody.

## What stops the admission of client records

| Signal | Threshold | Reason |
| --- | --- | --- |
| More than an eighth of the daemons lag | 50 ms | Many lagging daemons mean overload. One has probably paused |
| One daemon lags but makes progress | 150 ms, or a full window | It is busy, and suspending it would end in its removal |
| A member applies late | 25 ms plus one rotation | The member is the bottleneck |

## Wrong guesses

- **Throttling on the partial summary of the current rotation** reacts sooner, but only at members behind the reporter. Some members' leaves waited 9 s while the mean was 2.7 s.
  All members of a rotation now use the same summary, and share the window by backlog. At a similar overload the ratio of p99 to p50 fell from 3.1 to between 1.3 and 2.0.
- **The leaves were assumed to be the bottleneck.** A trace of every token visit at 300,000 sends/s showed no lagging leaf at all. Each throttled rotation came from a ring member that applied late.
- **"Late" first meant "has not been empty for 50 ms".** The signal then ended only when the member had run dry, and the summary takes two rotations to say so. The trace showed all members idle for about a quarter of the time.
  The signal is now the age of the oldest unapplied entry, which ends while there is still work.

## The send buffer

With 4 MiB on each of 400 daemons, an overload leaves 1.6 GB of accepted sends: 14 s of the main job. Latency rose to 19 s before the first refusal. A small fixed buffer would instead limit a single busy daemon,
and refuse sends during each reformation. The limit therefore drops to 128 KiB only while the oldest request is more than 300 ms old, which is longer than a reformation takes.
Accepted sends then wait about 0.6 s under overload, and latency was back to normal in the second full second after a 10 s burst.

### After a fault

In the 30-minute check on 20 hosts, daemons refused sends for up to 5 s after two overlapping partitions. The fault had filled each daemon to exactly the lower limit. The slowest member's link had 5 to 20% to spare,
so the backlog needed seconds to fall under 300 ms, and any burst meanwhile was refused.

| Option | Result |
| --- | --- |
| Let the window grow up to a rotation of 67 ms instead of 33 | The first guess, and wrong. The link was the limit: the drain was no faster, three times as many packets were dropped, and healthy daemons were suspended |
| A 16th of the buffer instead of a 32nd | Not built. The fault fills that too, and an overload's backlog doubles |
| A backlog that stays below the lower limit for 300 ms gets the whole buffer, until its oldest request is 1 s old | Chosen. An overload reaches the limit all the time, so it keeps the lower one |

The first guess was also right, for other rings. A later one rotated in 35 ms without any backlog, so its window never grew. It ordered 421 to 448 Mbit/s against 425 offered, without a dropped packet,
and the backlog stayed at the limit. Up to a rotation of 67 ms the window may now grow by 640 KiB, a third of what harmed the full links. In the simulator that lowers the longest wait from 354 to 165 ms.

That did not suffice at 77,000 sends/s, which is 70% of what the best ring on those hosts held. Two larger windows were tried between 33 and 67 ms, on 20 other hosts. The fault list ran once for each.

| Growth | Accepted with 1 ms of jitter and no fault, sends/s | Partitions on full links: `Liveness` reports, refusals, dropped packets |
| --- | --- | --- |
| 640 KiB (chosen) | 65,000 to 74,000 | 8, 738,000, 0.29 million |
| 2 MiB | 89,000 to 91,000 | 14, 984,000, 1.3 million |
| 2 MiB while under 0.5% of the entries are lost. Committed and reverted | 79,000 to 85,000 | 35, 831,000, 1.6 million |

**Wrong guess:** that a larger window would make a full link lose over 5%, so that the ring would replace that member. None was replaced, and the loss of entries did not identify a full link either.

The window cannot solve this. One host's link carried 950 Mbit/s and the load needed 900, and nearly all refusals fell while that host was on the ring. [The independent check](independent-check.md) has the runs.
Not built: taking leaves from a member whose streams keep queueing, or replacing that member, while the window stays full. The larger window would then cost less too.

## Order within a backlog

A member first took 16 KB from each of its daemons in turn, so after a stall the busiest daemon's sends waited longest. Turns are now in proportion to the backlogs, which approximates one FIFO.
Its gain alone is within the spread of the fault runs.

## The window on real hosts

On 20 hosts, six overloaded runs accepted 66,000 to 87,000 sends/s, and always 1,880 to 2,050 messages per rotation. **The links had been blamed, wrongly:** the hosts could send 2.3 Gbit/s, and the window was full.
Its path term uses the minimum round trip, which gave about 1.3 MB, but a loaded rotation took 23 ms.

| Option | Result |
| --- | --- |
| A base window of 2.5 MiB | 106,000 and 108,000 sends/s. Not chosen: on a short path it only enlarges the bursts |
| A steeper path term | Not built. On a long and slow path one rotation would approach the token timeout |
| A full window grows by up to 2 MiB, while a rotation takes less than 8 path delays and a third of `suspicion_timeout` | 100,000 sends/s. In the simulator, with hops of 0.5 to 3.5 ms and 126 MB/s, the longest wait fell from 552 ms to 119 ms. It never grew on one machine, where hops wait for a CPU |
| The same without the condition on the path delay | Chosen. One machine needs it for 300,000 sends/s (`ring-member-threads.md`) |

Each delivery of a view counted as 48 bytes against the window. After a host with 3,000 clients restarted, its joins were worth 71 MB, and the sends behind them were refused for 3.3 s while the members' traffic was below normal.
A delivery now counts as 16 bytes. Groups with many members on one daemon have their own pacing (`large-fan-out.md`).

## Throughput at 4 times the rate

The host's speed changes between runs, so one run alternated every 4 s between 2.1 times the main job's rate, just above the peak, and 4 times. It delivered 2.84 and 2.66 million messages/s, a ratio of 94%.
On a quiet host, `torvane-overload.toml` delivered 2.7 to 3.3 million in each second of its burst, without a trend. With 1% of steal time it delivered 2.2 to 2.7 million.
