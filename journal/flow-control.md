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

The lower limit of this section has since been [replaced](bursts.md).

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
| 640 KiB (chosen then) | 65,000 to 74,000 | 8, 738,000, 0.29 million |
| 2 MiB | 89,000 to 91,000 | 14, 984,000, 1.3 million |
| 2 MiB while under 0.5% of the entries are lost. Committed and reverted | 79,000 to 85,000 | 35, 831,000, 1.6 million |

**Wrong guess:** that a larger window would make a full link lose over 5%, so that the ring would replace that member. None was replaced, and the loss of entries did not identify a full link either.

The window cannot solve this. One host's link carried 950 Mbit/s and the load needed 900, and nearly all refusals fell while that host was on the ring. [The independent check](independent-check.md) has the runs.

### One large message

A 30-minute check had six seconds with up to 105 refusals on one host. **Wrong guess:** that the ring had too little spare capacity. That would refuse on every host.
105 sends are 0.5 s of one daemon, and the run has about 18 safe messages of up to 1 MiB. Their 400 copies take the members' links over 0.3 s, and the message alone then exceeds the lower limit.
The histories were no longer available to confirm this. In the simulator, one such message caused 11 refusals of another client's 40 sends.

| Option | Result |
| --- | --- |
| Stop counting a safe message once its payload is ordered | Not built. A large agreed message behind a reformation has the same effect |
| Count each request as at most 16 KiB | Not built. An overload of large messages would fill the whole buffer |
| The lower limit excludes the largest request | Chosen: no refusal. An overload's backlog grows by at most one message per daemon |

### No new entries while a commit is late

With one member's link at 160 Mbit/s, the others' `aru` fell up to 100 entries behind its own, and its new entries displaced their repair. Commit 128f358 admits no client records
once an entry has been uncommitted for 50 ms, and b7a1ede reverts it. The figures are from the simulator.

| Condition | Without | With |
| --- | --- | --- |
| That link and a pause, 300 seeds: runs that blamed a healthy member | 11 | 7 |
| The same: mean refusals, and longest wait | 2,740, 1.9 s | 3,860, 2.4 s |
| Equal links with queues of 0.7, 1.5 and 2.8 MB, overloaded: accepted sends/s, mean of 4 seeds | 12,100, 15,600, 17,000 | 12,000, 15,200, 16,300 |
| 5% and 15% loss on every link | 11,600, 6,100 | 11,400, 5,500 |

The slow member dropped as much as before, and was demoted in 36 runs instead of 150.

### A larger window, with leaf shares

Such a member now [gives up leaves](leaf-shares.md), so the larger window was tried again. Its visits of 400 KB go to 8 members at once, and that overflowed the 2,000-packet queues of the *fast* hosts.
A pacer therefore sends the copies in bursts, over the hops until their commit.

These runs offered 120,000 sends/s to one fixed, weak ring: two hosts capped at 950 Mbit/s, and three with steal time or slow tunnels. Each figure is one run of 8 s.

| Growth up to 67 ms | Burst | Streams' limit | Accepted, thousand sends/s | Rotation, ms | Packets dropped by the members, thousands |
| --- | --- | --- | --- | --- | --- |
| 640 KiB | All | None | 77, 74, 62, 73 | 39 to 48 | 21, 24, 15, 3 |
| 2 MiB | All | None | 88, 79, 81 | 54 to 59 | 315, 196, 238 |
| 2 MiB | 256 KiB | None | 75, 73 | 60 | 35, 32 |
| 2 MiB | 1,280 KiB | None | 85, 89, 79, 82, 81 | 52 to 56 | 122, 68, 84, 155, 81 |
| 2 MiB (chosen) | 1,280 KiB | 1.5 MiB | 90, 88 | 52, 53 | 125, 88 |

**Wrong guess:** that smaller bursts are better. On random rings, bursts of 256 KiB had once given 103,000 sends/s. On the fixed ring they lost the whole gain,
probably because the queues are no longer empty when the token arrives.

With the larger bursts, the simulator stayed in a state of overflow after a slow link had been relieved. One commit released a whole window to all streams, the fast members dropped 900 Mbit/s,
and the resulting backpressure made the next commit as large. The streams of one member now have a common limit on their bytes in flight, beyond what the path holds.

| Limit | Simulator | Real daemons |
| --- | --- | --- |
| None | 900 Mbit/s dropped, and refusals without end | |
| 768 KiB, always | Nothing dropped | One machine accepted 159,000 and 174,000 sends/s instead of 212,000 and 193,000. Its leaves acknowledge late because they wait for a CPU. The first run had a violation, which was not recorded |
| 384 or 768 KiB, on random rings of the 20 hosts | | 78,000, 96,000 and 83,000, against 104,000 without. The last had a capped member demoted for loss |
| 1.5 MiB, for 30 s after a stream has halved its congestion window (chosen) | Nothing dropped | The last row above |

All of these changes together left one machine's figures within their spread. In three alternating runs, the agreed p99 of `torvane.toml` was 13.0, 16.5 and 11.3 ms, against 17.9, 14.1 and 11.1 before.
Of 330,000 sends/s offered, 240,000, 248,000 and 247,000 were accepted, against 225,000, 249,000 and 256,000. The slower runs had up to half a core of steal time.

### Overload of equal links

A run with links of 1 Gbit/s [never drained its backlog](independent-check.md#30-minutes-of-400-daemons-in-namespaces). **Wrong guess:** that a backlog lowers the throughput, and so sustains itself.

`capped_hosts.py` measured that with 160 daemons and 9,600 clients. Payloads were about four times as large as the check's, so that the links were the limit and not the cores. Each figure is one run, over 10 s.
A drop is one segmentation-offload batch, counted over the 14 s of load.

| Change | Offered, sends/s | Accepted | Busiest link, Mbit/s | Drops |
| --- | --- | --- | --- | --- |
| None | 16,000 | 16,000 | 712 | 0 |
| | 19,000 | 19,000 | 850 | 1,504 |
| | 20,500 | 19,800 | 913 | 20,699 |
| | 26,000 | 20,000, 20,200 | 932, 949 | 24,856, 30,180 |
| | 40,000 | 20,000 | 936 | 26,653 |
| A streams' limit of 512 KiB | 26,000 | 20,400, 20,100 | 941, 937 | 21,840, 21,519 |
| That, and bursts of 640 KiB | 26,000 | 20,500, 20,300 | 937, 924 | 13,060, 11,139 |
| No growth of the window | 26,000 | 21,300, 20,900 | 950, 930 | 811, 607 |

An overload thus uses 93 to 95% of the link, and carries more than the highest rate without a backlog. The earlier run had been offered about all that its links could carry.
At 13,500 sends/s, 9 minutes with 47 faults had no violation, and the longest latency between unaffected daemons was 817 ms.

The simulator had predicted a gain of 8% for the lower limit of the streams, with a tenth of the drops. Real daemons did not show it.
The window's growth costs 5% and nearly all drops here, but gained a quarter on separate hosts. **Nothing was changed,** because no signal is known that tells the two cases apart.

## Order within a backlog

A member first took 16 KB from each of its daemons in turn, so after a stall the busiest daemon's sends waited longest. Turns are now in proportion to the backlogs, which approximates one FIFO.
Its gain alone is within the spread of the fault runs.

That approximation failed for two kinds of request. In the 30-minute check of de013f5, five daemons still refused sends 3 to 5 s after a fault, when the others had drained half of their backlogs.
Three had just restarted. One join of a large group costs 16 KB of the window, which was a whole turn. The other two had a message of about 1 MiB, and got one fragment per turn.

| Deliveries and fragments count against a turn | Simulated wait in a backlog: 1 MiB message, 250 joins and leaves |
| --- | --- |
| Fully | 2.03 s, 2.75 s |
| As an eighth (chosen) | 0.56 s, 0.86 s |
| Not at all | Not built. One daemon's large messages, or a restarted host's joins, would take whole visits |

### The cost of longer turns

An eighth gave a daemon that keeps sending large messages up to 8 times the bytes of another, and modest senders were refused for it.
All turns of a visit together are now longer by at most a quarter of its budget.

In these simulated runs of 4 s, some leaves keep three messages of 1 MiB unordered. Every other daemon sends 400 messages of 1,000 bytes per second.
Each cell is one seed, and has those daemons' refusals and p99 latency.

| Ring | Leaves with large messages | Counted fully | An eighth | An eighth, up to a quarter of the visit (chosen) |
| --- | --- | --- | --- | --- |
| 3 of 30 daemons, hops of 8 ms, a window of 768 KiB | 1 | 0, 85 ms | 0, 85 ms | 0, 85 ms |
| | 3 | 0, 81 ms | 0, 108 ms | 0, 85 ms |
| | 9 | 0, 109 ms | 7,790 of 33,600, 543 ms | 0, 142 ms |
| | 18 | 0, 208 ms | 12,297 of 19,200, over 1 s | 0, 326 ms |
| 9 of 45, hops of 0.5 ms, links of 950 Mbit/s | 1 | 0, 58 ms | 0, 58 ms | 0, 58 ms |
| | 9 | 0, 107 ms | 0, 119 ms | 0, 107 ms |
| | 27 | 0, 96 ms | 0, 279 ms | 0, 104 ms |
| 9 of 45, hops of 3 ms, links of 2 Gbit/s | 27 | 0, 78 ms | 0, 272 ms | 0, 91 ms |

With 18 such leaves, half of the visit still caused 4,490 refusals, and a third 645. A quarter lengthens the wait of the single 1 MiB message from 0.56 to 0.67 s, and leaves that of the joins at 0.86 s.
Turns still follow the backlogs, so a large enough overload refuses modest senders too.

### Turns at dense groups

A member admits about 1 ms of deliveries to dense groups per visit. One longer turn could use all of that, so these deliveries count fully.

**Wrong guess:** that this prevents starvation. A visit began after the last daemon that had supplied a record. If one daemon kept sending to another group, it was always that one,
so the same few daemons used the allowance. A daemon that loses its turn this way now gets it first at a later visit.

In the simulator, 36 daemons each keep 300 messages to a group of 200 members unordered. The figures are the longest time in which no message of one daemon was ordered.

| Rule | All send to the dense group | One daemon per member sends to another group |
| --- | --- | --- |
| Deliveries count as an eighth | 59 ms | The whole run of 300 ms |
| They count fully | 26 ms | The whole run |
| As an eighth, and lost turns come first | 59 ms | 67 ms |
| Fully, and lost turns come first (chosen) | 26 ms | 26 ms |

Moving the round-robin back to the first such daemon was not built. Under overload, visits could then end before they reach the daemons furthest from it.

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
