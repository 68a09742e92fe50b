# `ring_size` and `commit_copies`

## Problem

A smaller ring rotates faster and has fewer copies of the sequencer. A larger one divides the fan-out among more members. The default must survive any 4 simultaneous failures,
which needs at least 9 members and 5 copies.

## One machine

`torvane.toml` and `torvane-light.toml` on a 32-vCPU AMD EPYC virtual machine, one run of 3 to 5 s per cell. Only the cells of one row come from the same code.

| Figure | 5 | 9 | 11 | 13 | 19 |
| --- | --- | --- | --- | --- | --- |
| Early pacing: agreed p99 at 150,000/s, ms | Not held (120,000/s) | Not held (136,000/s) | | 17.2 | 34.1 |
| Rotation there, ms | 2.4 | 4.2 | | 3.4 | 8.1 |
| Later: accepted of 250,000/s | | 167,000 | 181,000 | 189,000 | |
| Agreed p99 at 150,000/s, ms | | 13.6 | 11.9 | | |
| Agreed p99 at 15,000/s, ms | | 3.8 | 5.6 | | |
| Final pacing: accepted of 260,000/s | | 208,000 | | | |
| Agreed p99 at 150,000/s, ms | | 14.8 | 17.2 | | |

For most of the tuning, 11 or 13 looked like the better default, because the members of a ring of 9 were saturated. That was a fault in the pacing of batches (`batching.md`), and fixing it gained more than four further members.

The early pacing rows were not repeated. These are three alternating runs of `torvane.toml` at 4a72279, of 3 s each with seeds 1 to 3, on a day when the machine was slower:

| `ring_size` | Accepted of 150,000/s | Agreed p50, ms | Agreed p99, ms | Safe p99, ms | Rotation p50, ms | Member, cores | Member, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 135,000, 125,000, 148,000 | 395, 496, 352 | Not held | Not held | 1.8 to 2.2 | 0.94 to 0.95 | 3,090 to 3,530 |
| 9 | All | 11.8, 17.5, 18.8 | 29, 51, 53 | 62, 90, 93 | 3.6 to 5.1 | 0.78 to 0.80 | 2,260 to 2,330 |
| 13 | All | 13.4, 39.2, 20.0 | 29, 89, 53 | 65, 139, 102 | 5.2 to 9.3 | 0.65 to 0.69 | 1,840 to 1,870 |

Five members saturate their threads. Thirteen have more headroom, but a higher median and safe p99 in every round.

**Chosen: 9 and 5,** the smallest that meets the requirement. It has the lowest latency at light load, and every majority of it is a recovery quorum. `several-hosts.md` has the figures for real links,
where a ring of 13 carries more at a higher latency.
