# Replicas

## Problem

Nine ring members carried every payload, to each other and to 391 leaves. Of the 150,000 sends/s of `torvane.toml`, 50e1c55 accepted 74,000 on 100 hosts, with a token rotation of 55 ms.
More hosts added no bandwidth. [payloads-outside-the-log.md](payloads-outside-the-log.md) has the first estimate, and [architecture.md](../docs/internals/architecture.md) the result.

334cc44 is the first commit that ran the workload end to end on separate hosts with the new path.

## Method

400 daemons on 100 virtual machines of 4 cores, with a link MTU of 1,500, a round trip of 2 to 3 ms and no added delay or loss. Latencies are p99 in ms, agreed / safe. Runs last 8 to 12 s unless stated.
Each step ran on another set of hosts, and each run draws another ring, whose rotation varies from 10 to 26 ms with the same binary. A difference under about 30% between two rows therefore shows nothing.
The network's tunnel takes about 1.2 cores of each host.

## Decisions before the first run

| Question | Choice | Reason |
| --- | --- | --- |
| Safe payloads | Stay in the log | Nearly every replica needs them, so a push would save no bytes |
| Loss of every holder | No record of its own. The daemon that needs the payload is suspended, and then removed | The existing notices apply. It cost the quorum, and was replaced: see [payload-loss.md](payload-loss.md) |
| The log's path to followers | A tree of two levels, with 4 feeds per member | A member that fed 10 followers would send the log 11 times |
| Backups | Fixed groups of `commit_copies` | Few different sets make it unlikely that a large failure destroys one |
| Transport | The existing channel | [transport.md](transport.md) |
| Leaf assignment | Still in the sequencer, with shares and pacers | Clusters without followers use them, so they were not deleted |

## Steps

| Step | 150,000/s | 240,000/s offered |
| --- | --- | --- |
| 334cc44, 100 replicas | 162 / 494, 426 refusals, 3 suspensions | |
| Holders share the pushes by column (1ebb97b) | 127 / 360 and 114 / 342. A third run collapsed, with 29 suspensions | 4% refused |
| [Slow hosts](slow-hosts.md) lose the role (35e94f0), and the lease in rounds | 100 / 213, 53 / 162 | 4% refused |
| [Direct acknowledgements](direct-acknowledgements.md), and the intake window (d2d3c19) | 114 / 297 | 0.9% refused |
| Larger batches on feeds and to backups (591d777) | 84 / 199, 104 / 212 | 2.9% and 13% refused |
| The same code on other hosts, for 60 s | 70 / 221 and 105 / 227, both held | |
| 75 replicas instead of 100, for 20 s | 63 / 139, held | |
| [Record forwarding](record-forwarding.md) too (496d874), for 60 s | 58 / 191, held. 114 / 399 with 129 refusals and 1 suspension. 81 / 334 with 24 refusals | 0.6% of 200,000/s refused |

- **Columns.** An upstream sent each payload to its backups and to about 10 other replicas, over links to all 99. With columns, it exchanges pushes with a fifth of them, in larger batches. A follower's CPU time stayed at 0.6 cores, against the expectation.
- **The intake window.** The first version stopped every intake while the cluster was overloaded. All then released their backlogs together, which caused the collapse. The window shrinks by a quarter instead.
- **Batches.** One run with intervals of 3 ms for backups and 2.5 ms for feeds carried 240,000/s at 200 / 387 with 435 refusals. The adaptive intervals of 591d777 did not repeat that.
- **75 replicas.** With a replica on every host, a slow host has no replacement, and gets the role again after its backoff: 30 to 32 demotions in 70 s, against 11. The choice rests on one run of 20 s, and the later runs of 60 s did not confirm its safe p99.
- **Record forwarding** shows no gain of its own on these hosts. At 60,000/s the agreed p50 / p99 were 22 / 42 and 21 / 39 without it, and 21 / 42 with it.

## What did not help

| Option | Result |
| --- | --- |
| A fixed push interval of 6 ms | 29,000 refusals. The ring of that run had a rotation of 35 ms, so this is not conclusive |
| A fetch only after 8 or 10 ms | 27,000 refusals at 150,000/s, and 218,000 at 240,000/s |
| No transparent huge pages | 96 / 193: within the noise. First-touch page faults still stall a daemon on a new virtual machine for up to 350 ms during the initial joins |

## Growth with the hosts

Runs of 10 s, with 591d777 less record forwarding, and a replica on each host.

| Hosts | 50e1c55 | No refusal at | Refusals at |
| --- | --- | --- | --- |
| 25 | 60,000/s at 101 / 216, and 90,000/s at 416 / 582 | 60,000/s at 40 / 76, and 90,000/s at 61 / 122 | No higher rate was tried |
| 50 | | 120,000/s at 57 / 232 | 180,000/s: 0.13% |
| 100 | 60,000/s at 125 / 256 and 169 / 336 | 150,000/s | 200,000/s: 0.6%, with 496d874 |

## The next bottleneck

- **Slow hosts in the ring.** A few hosts have 40 to 165% of steal time. Members are not chosen by speed, and the worst runs at each rate mostly have the longest rotations. A typical batch has its backups after 5 ms and its position after 25 to 35 ms.
- **Work that every replica repeats.** A follower uses 0.6 to 0.75 cores: 30 to 35% in the sequencer, which applies every descriptor, and 35% in the kernel. More hosts do not divide the former.
- **The log.** It has 54 bytes per send: 33 for the descriptor and 16 for safe payloads. That is 105 Mbit/s at 240,000/s, and a member sends about 650 Mbit/s. Hashes instead of group names would save an estimated 19%.
- **Backpressure from single hosts.** At 240,000/s, the backlog of a few slow hosts stops every intake.

Control datagrams have no priority over bulk data in the socket.

## Found by the independent check

A former replica that was promoted again acknowledged data on the links of its new term, and then discarded those links. They stalled for good, so every payload on them had to be fetched,
and the median latency stayed at 90 to 220 ms instead of 8 ms. 7530a04 keeps the links.

In 24 runs of 24 to 60 real daemons, the check found no wrong order, gap or silent loss. When 6 or 7 of 10 followers failed together, healthy daemons were suspended for missing payloads, and 2 were removed with notices.
