# The flat ring, and the two baselines

Both topologies were written together, as one code path, so the two tags are not in the order of a step-by-step build. All figures are from 32-vCPU AMD EPYC virtual machines.

| Tag | Commit | Workload | Agreed p50 / p99, ms | Safe p50 / p99, ms | Run |
| --- | --- | --- | --- | --- | --- |
| `baseline` | 3709643 | `torvane.toml` | 10.9 / 20.1 | 24.5 / 37.6 | 4 s, on its parent with the same fixed 6.1 ms between batches |
| `baseline-flat` | 02edefd | `torvane-light.toml`, `--ring-size all` | 181 / 569 | 479 / 1,004 | 4 s |

Against `baseline`, in three alternating 5 s runs of `torvane.toml` each on a quiet machine, fc4cb76 had an agreed p99 of 10.3 to 10.8 ms instead of 13.6 to 14.7, and a safe p99 of 19.2 to 20.2 instead of 23.3 to 28.9.
It used 11% more CPU time, because it sends smaller batches while CPU time is available.

On a slower machine of the same type, 04693f3 and `baseline` alternated three times, in runs of 4 to 8 s. `roofline.c`, with shared memory and 2 ms batches, ran before each:

| Measurement | `baseline` | 04693f3 |
| --- | --- | --- |
| `torvane.toml`, agreed p99, ms | Not held; 89; 174 | 13.1; 10.8; 16.8 |
| `roofline.c`, p99, ms | 7.9; 6.9; 7.2 | 12.4; 7.2; 9.6 |
| Accepted of 300,000 sends/s | 131,000 to 137,000 | 232,000 to 253,000 |
| `torvane-light.toml`, agreed p99, ms | 14.1; 14.2; 14.1 | 3.8; 3.7; 5.3 |
| 8 daemons at 400,000 sends/s, p99, ms | 2.2; 2.2; 2.3 | 9.0; 2.1; 2.7 |

The two worse runs of 04693f3 had the most steal time. Whether that explains the 9.0 ms is not known.

The flat ring of 400 holds 15,000 sends/s with 25 of the 32 cores busy, which is all that this machine's scheduler uses. [Highest rate](#highest-rate) has the runs above that.

## Problem

Each of 400 daemons receives, decrypts and sequences every message: 4.2 GB/s and 6 million records/s at 15,000 sends/s. Each token visit also wakes 399 daemons. The token's next holder then waits for a CPU behind all of them.

## Steps

Single runs of `torvane-light.toml`, 4 to 5 s each:

| Change | Rotation p50, ms | Agreed p99, ms |
| --- | --- | --- |
| None | 495 | 2,359 |
| A member far from the token leaves its socket unread for a quarter of the token's expected arrival time | 181 in one run, 512 in another | Not held |
| The wait uses the fastest hop, not the mean, and does not count as applying late | 472 | 1,442 |
| A larger window, with huge pages | 646 | 2,212 |
| Only the 36 members nearest the token keep the raised priority | 281 to 296 | 569 to 1,057 |

The wait based on the mean hop time fed on itself: a token that met a sleeping member lengthened the mean. One run with it delivered everything 27 s late, and the cause of that was never isolated.
The first seconds of a run are the worst, because the daemons are still touching new pages. `docs/performance.md` has the figures of a full run.

The last step needs `CAP_SYS_NICE`. Without it, expect the figures of the rows before.

## Highest rate

400 daemons at 4a72279, in a network namespace, for 3 s after a warm-up of 3 s. The workload is `torvane-light.toml` with a tenth of the clients and groups, which shortens the initial joins from 21 to 5 s.
Each row is one run. "Disturbed" means that about 5 cores were busy with other work or stolen by the host, or that the daemons got under 16 cores while they fell behind.

| Entries by | Sends/s | Result |
| --- | --- | --- |
| Unicast | 15,000 | Held. Agreed p50 / p99 134 / 264 ms, safe 354 / 498, rotation 232, 22 cores. Mean latency 161 to 173 ms in each second |
| Unicast | 15,000 | Disturbed. No refusal, but agreed 2,916 / 3,818 ms |
| Unicast | 18,000 | No refusal. The mean fell from 547 to 325 ms. Stopped before the check |
| Unicast | 18,000 | Disturbed. Refusals, and a mean of 3,904 ms. Stopped before the check |
| Unicast | 22,000 | Disturbed. 20,800 accepted, agreed p50 2,523 ms |
| Multicast | 15,000 | No refusal, but a mean of 1,176 to 1,486 ms. Stopped before the check |
| Multicast | 15,000 | Disturbed. Refusals, and a mean of 3,640 ms. Stopped before the check |

The unchanged `torvane-light.toml` had 107 / 215 ms in one run at a500f2f. The highest rate that passed the checker without refusals is 15,000 sends/s. 18,000 appears to be within reach of an undisturbed machine,
and no undisturbed run shows the limit. These runs also found that a suspended daemon was reattached before a slow ring could resume it, which 175ce59 fixes.

## Multicast

IP multicast works, in network namespaces and in the simulator, and falls back to unicast when a member stops receiving it. With 400 daemons on one host it is slower than unicast, by a factor of about 8 in the mean latency above.
A run beside other load passed the checker, and had a token hold of 1.7 ms at the median, where unicast has 0.1 to 0.3 ms. The likely cause is that on loopback the one send makes all 399 copies and wake-ups before the token leaves.
With unicast, all but one follow the token. A switch would make the copies instead, and that case was not measured.
