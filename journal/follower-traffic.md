# What a follower sends, and whether less would help

## Problem

On 400 hosts, a follower sends 293 Mbit/s in 4,800 batches/s, and has [0.67 of its 2 cores idle](where-the-time-goes.md#the-last-check). The aim was to remove the largest avoidable part. **None was found that is worth its cost, so nothing changed.**

## Method

The [host model](../docs/internals/host-model.md)'s `contended` preset with `--few-groups`, 150,000 sends/s, and 1.2 s each of warm-up and measurement. A temporary patch classified the datagrams and had a switch for each variant. Equal settings gave a p99 of 85 to 90 ms in three builds, so smaller differences are noise.

## The mean follower's output

| Kind | Batches/s | Datagrams/s | Mbit/s | Bytes in a datagram, of 1,465 |
| --- | --- | --- | --- | --- |
| Streams to 3.3 leaves | 674 | 11,317 | 129 | 1,425 |
| Backups, and answers that take pushes along | 937 | 6,832 | 75 | 1,374 |
| Pushes, and acknowledgements on links | 1,272 | 4,633 | 47 | 1,268 |
| Answers without pushes | 410 | 410 | 0.5 | 154 |
| The log, as a relay | 179 | 2,488 | 28 | 1,416 |
| Records, reports and shortcuts | 382 | 407 | 1.5 | 457 |
| Pings and lateness reports | 278 | 278 | 2.4 | 1,100 |

The datagrams are 92% full, and 89% of the bytes are the streams and the payloads' copies. The busiest follower sends 15% more bytes than the median one, and 37% more batches.
A replay of one follower has no function of the protocol above 6% of its time.

## Variants

Latencies are agreed p50 / p99 in ms, with seed 1. Cores are those of the daemon, the tunnel and the kernel.

| Variant | Latency | The median follower's batches/s, Mbit/s, cores | A member's |
| --- | --- | --- | --- |
| Default: 100 replicas, 4 feeds for each member | 42.5 / 90 | 4,215, 290, 1.01 | 4,803, 265, 0.98 |
| 75 replicas | 42.5 / 88 | 4,167, 378, 1.08 | 4,695, 264, 0.94 |
| 150 replicas | 43.5 / 94 | 4,500, 194, 0.93 | 5,003, 271, 1.06 |
| 3 feeds | 42.2 / 86 | 4,322, 289, 1.01 | 4,442, 216, 0.95 |
| 6 feeds | 40.6 / 88 | 4,392, 287, 1.02 | 5,362, 362, 1.05 |
| 11 feeds, and so no relay | 41.4 / 83 | 4,112, 248, 0.98 | 5,746, 547, 1.15 |
| A ring of 7 | 41.9 / 87 | 4,321, 285, 1.01 | 4,752, 260, 1.00 |
| No second extra replica | 42.7 / 90 | 4,239, 279, 0.99 | 4,844, 262, 0.99 |
| Pushes wait 0.4 of the ring's delay, not 0.67 | 43.0 / 89 | 4,789, 291, 1.04 | 4,960, 266, 1.00 |
| Feeds at 0.3 times their interval | 41.9 / 89 | 4,342, 289, 1.02 | 4,916, 264, 0.99 |
| Intakes at half of their interval | 40.9 / 86 | 5,172, 293, 1.07 | 5,238, 281, 1.04 |
| A base interval of up to 2 ms | 41.9 / 88 | 4,446, 290, 1.02 | 4,662, 266, 0.98 |
| A base interval of up to 8 ms | 43.8 / 90 | 4,093, 290, 1.00 | 4,505, 262, 0.95 |
| No shared wake-ups | 42.2 / 86 | 4,038, 289, 1.01 | 4,566, 262, 0.97 |

With lasting steal time, in 8 s of `bursts`, 100 replicas had a p99 of 106 ms, and 428 for safe messages. 150 had 121 and 380. Each follower whose steal time jumped was still demoted: one of 91, and three of 141.

**A leaf's requests** wait for its next acknowledgement while an earlier one is 25 ms old, which at this load is nearly always. Without any such wait, three seeds had a p50 of 41.9, 38.3 and 40.4 ms against 42.5, 38.8 and 43.0.
A follower then received 800 more batches/s, so the wait stays.

## What stands in the way

- **A third fewer bytes save 8% of a follower's cores.** Its batches and wake-ups stay, and the members get more reports.
- **The ordering is hops.** It took 18 to 21 ms in every variant. A packet needs 2.9 ms from its send until it is read, of which the path is about 1, and a record needs 6 or 7 in series.
- **Real hosts use the default `mtu` of 1,400** on links of 1,500. By calculation, 1,500 saves 7% of the full datagrams, or 0.02 cores. The default stays, because the value cannot differ between the hosts of a rolling upgrade.
