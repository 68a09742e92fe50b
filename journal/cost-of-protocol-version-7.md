# The cost of the fixes since 1f108d6

1f108d6 and 2bc6af1 ran alternately on an otherwise idle 32-vCPU AMD EPYC virtual machine. The first pair was a warm-up. No run had a violation or a refused send.
Each cell lists the four runs in order, with latencies in ms.

`ordercast bench workloads/torvane.toml`:

| Figure | 1f108d6 | 2bc6af1 |
| --- | --- | --- |
| Agreed p50 | 9.9, 7.8, 6.9, 6.7 | 8.6, 8.8, 8.0, 8.1 |
| Agreed p99 | 20.9, 15.6, 12.6, 11.8 | 15.2, 16.1, 14.4, 14.7 |
| Safe p99 | 40.7, 30.8, 24.1, 22.1 | 28.2, 30.0, 26.9, 27.5 |
| Largest daemon, MiB | 140, 134, 163, 143 | 164, 144, 163, 138 |
| Steal time, cores | 1.08, 0.27, 0.18, 0.05 | 0.12, 0.05, 0.07, 0.01 |

The same with `--replica-count 75 --set message_rate=60000`:

| Figure | 1f108d6 | 2bc6af1 |
| --- | --- | --- |
| Agreed p50 | 20.7, 21.0, 17.4, 15.9 | 38.1, 36.6, 29.3, 29.2 |
| Agreed p99 | 43.5, 43.8, 33.0, 31.4 | 74.2, 66.6, 54.0, 57.3 |
| Safe p99 | 96.3, 98.3, 71.7, 69.1 | 136.2, 121.9, 97.8, 107.0 |
| Largest daemon, MiB | 287, 258, 252, 267 | 275, 207, 210, 303 |

The median agreed p99 of the three timed runs rose by 17% without followers, although 1f108d6 had more steal time, and by 74% with them. The likely cause of the second is the further round trip of bugs 103 and 104.
Both builds use all CPU time with followers. The fixes were not timed one by one, and the highest rate was not measured.

## With the later fixes

1f108d6 and 0998031 ran alternately in the same way, three times each, with `--set duration_s=20` and no warm-up pair. Steal time fell from pair to pair, so only the third is comparable to the figures above.

| Figure | 1f108d6 | 0998031 |
| --- | --- | --- |
| Agreed p99 | Overloaded, 21.4, 12.1 | 38.9, 21.3, 14.2 |
| Safe p99 | Overloaded, 40.2, 22.9 | 84.0, 40.5, 26.1 |
| Agreed p99 with followers | 333.8, 47.4, 30.5 | 91.1, 72.2, 54.8 |
| Safe p99 with followers | 700.4, 102.9, 64.8 | 172.0, 131.1, 110.6 |
| Steal time of both workloads, in core seconds | 565, 41, 3 | 59, 20, 2 |

The overloaded run refused 5% of its sends. No other run refused any. The third pair shows no further cost beyond that of 2bc6af1. Memory was not recorded.

## With confirmation rounds

1f108d6 and 1d8108a ran alternately with `--set duration_s=20`, in two series. Both had high steal time, so they show no reliable ratio. No run had a violation.

| Figure | 1f108d6 | 1d8108a |
| --- | --- | --- |
| Agreed p99 | 38.4, 30.2, 17.7 | 47.6, 47.6, 109.6 |
| Safe p99 | 75.8, 58.4, 34.3 | 104.5, 102.4, 197.6 |
| Agreed p99 with followers | 1351.7, 75.3, 210.9 | 255.0, 85.0, 77.3 |
| Safe p99 with followers | 1851.4, 184.3, 540.7 | 522.2, 155.7, 142.3 |
| Steal time of both workloads, in core seconds | 213, 46, 51 | 76, 28, 31 |
| Second series, without followers: accepted sends, in thousands per second | 60, 88, 146, 127, 150 | 84, 53, 98, 90, 150 |
| Its steal time, in cores | 13.1, 10.1, 6.4, 7.3, 3.6 | 10.0, 12.4, 8.3, 8.5, 3.3 |

In the last pair, the only one of that series without a refused send, the daemons used 19.4 and 20.2 cores, and the agreed p99 was 350 and 3,539 ms. Total memory in the first series was 3 to 7% higher without followers.

## With message checksums

1f108d6 and 5809159 ran alternately with `--set duration_s=20`. No run had a violation.

| Figure | 1f108d6 | 5809159 |
| --- | --- | --- |
| Agreed p99 | 10,093, 58, 36 | 1,376, 5,112, 36 |
| Safe p99 | 10,158, 118, 70 | 1,466, 5,177, 68 |
| Its steal time, in cores | 8.2, 1.6, 1.2 | 3.8, 3.5, 0.9 |
| Agreed p99 with followers | Overloaded, 369, 86 | 561, 836, 138 |
| Safe p99 with followers | Overloaded, 709, 190 | 930, 1,204, 272 |

Without followers, one run of each build refused 0.3% of its sends. The overloaded run refused 26%. Only the third pair is comparable: its daemons used 20.2 and 21.3 cores. Memory was not recorded.

## With the fixes up to 640301f

1f108d6 and 640301f ran alternately with `--set duration_s=15`. No run had a violation or a refused send.

| Figure | 1f108d6 | 640301f |
| --- | --- | --- |
| Agreed p99 | 43.0, 19.8, 11.0 | 29.8, 20.5, 16.8 |
| Safe p99 | 93.2, 37.1, 20.7 | 56.6, 38.4, 31.0 |
| Its steal time, in cores | 4.6, 1.6, 0.0 | 1.9, 0.2, 0.0 |
| Agreed p99 with followers | 62.2, 45.1, 31.2 | 87.0, 75.8, 60.9 |
| Safe p99 with followers | 160.8, 102.4, 69.1 | 159.7, 143.4, 114.7 |

In the third pair, which had no steal time, the agreed p99 rose by 52% without followers and by 95% with them. Memory was not recorded.

## With the fixes up to 59143d1

1f108d6 and 59143d1 ran alternately: the whole workload, then 15 s with followers at 60,000 sends/s, then 10 s with followers at 100,000. No run had a violation.

| Figure | 1f108d6 | 59143d1 |
| --- | --- | --- |
| Agreed p99 | 67.1, 16.4, 15.2 | 30.7, 16.3, 17.9 |
| Safe p99 | 157.7, 31.7, 31.4 | 59.4, 30.6, 34.1 |
| Memory of all daemons, in GiB | 7.2, 7.2, 6.9 | 7.5, 7.5, 7.5 |
| Its steal time, in cores | 4.9, 0.7, 0.3 | 1.7, 0.1, 0.2 |
| Agreed p99 at 60,000 | 55.8, 51.7, 38.4 | 93.2, 73.7, 77.3 |
| Safe p99 at 60,000 | 128.0, 110.6, 89.1 | 190.5, 140.3, 139.3 |
| Memory at 60,000, in GiB | 15.4, 15.8, 15.2 | 15.9, 14.6, 15.0 |
| Agreed p99 at 100,000 | 276, 90, 84 | Overloaded, 3,817, 3,768 |

With followers, this machine holds 100,000 sends/s with 1f108d6, and no longer does. The overloaded run refused 4% of its sends. 59143d1's first run at 60,000 had two suspensions, and 1f108d6's first at 100,000 had one.

`workloads/torvane-faults.toml` ran three times with 1f108d6 and eb12b56, without a violation, a refused send or an unexpected disconnect. The agreed p99 was 222, 73 and 79 ms, against 103, 93 and 111 ms.
In a second series with f6ef9fd, it was 228, 83 and 89 ms, against 1,638, 80 and 107 ms, again without any of those. The first run's long wait was not traced.
