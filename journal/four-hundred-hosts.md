# Four hundred hosts

## Problem

With one daemon on each of 400 virtual machines of 2 cores, the cluster does not hold the 150,000 sends/s of `torvane.toml`. 50e1c55 accepts 44,000, and 496d874 accepted 90,000.
[replicas.md](replicas.md) has the method. The runs below are of 4a8bb5d, last 10 s each, and are unchecked, because the benchmark's transfer of the histories did not end within 55 s.

| Replicas | Offered, sends/s | Accepted | Agreed p50 of the accepted sends, ms | Median lateness of the followers, ms |
| --- | --- | --- | --- | --- |
| 130 | 150,000 | 135,000 | 256 | About 3.5 |
| 75 | 150,000 | 136,000 | 245 | |
| 110 | 150,000 | The cluster did not form in 45 s | | |
| 110 | 115,000 | No totals. The first host had no refusal after the warm-up, at a mean of 62 to 119 ms | | About 6 |

## Wrong guess: the followers' links

A follower streams to 5 leaves over the network there, against 2 on 100 hosts, and a relay also sends the log. So 4a8bb5d gives relays fewer leaves, and more replicas should have helped.
130 replicas accepted as much as 75. The gain of 4a8bb5d by itself is unmeasured, and the default stays at 75.

In 5 s of the last run, the median follower's host sent only 55 Mbit/s in 5,800 packets per second, and was idle for 1.05 of its 2 cores. The kernel took 0.66 cores, against 0.21 in user space.
One host in a hundred had over 0.4 cores of steal time. That interval included three reformations, so the rates are low.

Neither bandwidth nor the daemons' CPU time is therefore the limit. The next guess, which is untested, is flow control: one follower or leaf with a full backlog stops every intake, and among 400 hosts one nearly always stalls.
The followers' pings are also two to three times as late as on 100 hosts at a fraction of the traffic, so each batch costs more there, and the probe's longer batches may be needed.

## The founder's link

A founder serves every daemon until it has promoted others. In the run that did not form, it sent 24,000 datagrams per second and its kernel dropped 800. It kept suspending and resuming its leaves, and never completed a promotion.
Each silent leaf got a heartbeat every 10 ms and a retransmission every 20 ms, so a queue that delayed the answers was kept full by the reactions to that delay.

The simulator shows the same with a least transmission time per datagram. The changes are cumulative, with one seed each.

| Change | Formation at 20,000 datagrams/s | At 12,000 |
| --- | --- | --- |
| None | 35 s | |
| Heartbeats, retransmissions and the silence limit scale with the number of streams | 0.7 s | Not in 40 s |
| So do the batch spacing, and the intervals of probes and joins | 0.8 s | Not in 40 s |
| A limit on the bytes in flight | 0.8 s | 2.9 s |
| Streams count against that limit for longer (reverted) | | Not in 40 s |
| At most 32 admissions are unacknowledged | 0.9 s | 1.4 to 1.7 s |

At 8,000 datagrams per second the cluster did not form before the last change, and was not shown to form after it. None of this has run on 400 hosts.

7607be3 has these changes, and their test. They are reverted, because two regression seeds with lossy flat rings of over 300 daemons then gave `no_quorum`:
8000674 with the limit on admissions, and 3025468 with the scaled timers. The fault is therefore open. One scheduler for a daemon's link would replace all of these rules.

## A stall of every host

Starting one process on each host took the ring from 9 to 3 healthy members within 1.3 s, in three reformations. c2af35a raises the token timeout while members stall: see [failover.md](failover.md).
