# One machine, after replicas and the restore checks

Replicas were built for separate hosts. This entry measures what they and the new safety checks cost when all daemons share one machine, and whether followers help there.

**Result:** one machine is slightly slower than at 50e1c55, and followers make it slower still. The targets of 300,000 sends/s, of 0.7 times the latency of `torvane-safe`, and of "no worse" are missed.

All runs used an otherwise idle 32-vCPU AMD EPYC virtual machine, and alternated the two commits. None had a violation, a reformation or a suspension.
Latencies are p50/p99 in ms, for runs 1, 2 and 3. The runs are short, so a single delay can set a p99, and they do not show that a rate is held for 30 s.

## Final figures: 50e1c55 and f33111c

`ordercast bench workloads/NAME.toml --set warmup_s=1.5 --set duration_s=3`, or 0.5 and 2 from `peers-32` on. Steal time was at most 0.3 cores, except where stated.

| Workload | Service | 50e1c55 | f33111c |
| --- | --- | --- | --- |
| `torvane` | Agreed | 8.0/21.9, 6.4/11.3, 7.6/13.1 | 7.8/13.9, 7.6/13.4, 7.8/14.0 |
| | Safe | 17.9/46.1, 14.6/21.2, 17.0/23.9 | 18.0/26.0, 17.3/25.0, 17.7/26.0 |
| With `--replica-count 18` | Agreed; safe | | 16.5/27.8; 34.3/48.6 |
| `torvane-light` | Agreed | 2.3/4.2, 2.2/3.8, 2.4/4.6 | 2.4/4.7, 2.3/4.0, 2.4/4.3 |
| | Safe | 6.4/11.3, 6.0/8.6, 6.6/10.1 | 6.7/9.5, 6.4/9.0, 6.7/10.3 |
| `torvane-safe` | Agreed | 9.9/17.8, 9.1/15.7, 10.0/17.8 | 10.0/19.2, 10.2/19.3, 9.8/18.4 |
| | Safe | 22.3/36.6, 20.4/28.4, 22.7/32.8 | 22.7/39.7, 23.2/35.6, 22.1/35.1 |
| `torvane`, 225,000/s | Agreed | 14.3/25.3, 14.6/25.6, 15.4/27.4 | 18.9/33.0, 19.3/34.3, 20.4/36.6 |
| | Safe | 32.0/46.8, 32.4/46.6, 34.3/49.7 | 42.2/58.6, 42.8/60.7, 44.5/65.0 |
| `torvane`, 300,000/s | Accepted, thousands/s | 252, 258, 255 | 235, 207 (1.4 cores of steal time), 232 |
| `scale-1000` | Agreed | 7.8/14.1, 7.5/13.3, 8.1/13.8 | 8.5/14.8, 9.0/15.6, 8.6/15.3 |
| | Safe | 18.3/26.0, 17.5/24.7, 18.7/25.5 | 19.5/26.5, 21.1/28.3, 19.7/30.0 |
| `peers-32` | Agreed | 0.8/1.3 in each | 0.8/1.4, 0.8/1.3, 0.8/1.3 |
| `peers-32`, 300,000/s | Agreed | 1.5/2.7, 1.8/3.0, 1.8/4.1 | 2.2/8.8, 2.0/11.1, 1.8/4.4 |
| `peers-32`, 3 daemons, 100,000/s | Agreed | 0.3/0.5, 0.3/0.6, 0.3/0.5 | 0.4/0.6, 0.4/0.7, 0.4/0.6 |
| `shapes/one-origin` | Agreed | 1.9/4.7, 2.0/5.8, 1.9/4.7 | 2.0/5.0, 2.1/7.5, 2.1/5.2 |
| | Safe | 4.3/6.8, 4.4/15.7, 4.4/6.3 | 4.5/6.7, 4.6/11.6, 4.6/7.2 |
| `shapes/every-group` | Agreed | 1.4/3.0, 1.4/3.0, 1.4/3.2 | 1.4/3.3, 1.4/3.2, 1.3/2.9 |
| | Safe | 3.2/4.2, 3.2/4.3, 3.3/4.9 | 3.2/11.8, 3.3/4.8, 3.1/4.2 |
| `shapes/all-safe` | Safe | 5.1/7.4, 5.1/7.5, 5.2/7.3 | 5.2/7.3, 5.4/8.0, 5.2/10.2 |
| `shapes/two-groups` | Agreed | 2.2/3.8, 2.3/4.0, 2.2/3.9 | 2.3/3.9, 2.3/4.3, 2.3/3.9 |
| | Safe | 5.3/7.6, 5.6/19.2, 5.5/17.8 | 5.6/7.9, 5.9/19.2, 5.6/24.6 |
| `shapes/large-payloads` | Agreed | 2.7/12.4, 3.1/14.0, 2.8/13.0 | 2.9/12.8, 3.1/21.8, 3.0/12.6 |
| | Safe | 7.5/24.7, 8.6/29.3, 7.9/23.2 | 8.1/25.9, 8.4/42.8, 9.1/27.0 |
| `shapes/many-groups` | Agreed | 20.0/58.9, 10.9/30.8, 48.1/90.6 | 12.7/34.8, 20.5/40.2, 18.9/54.8 |
| | Safe | 22.5/62.0, 13.0/33.8, 51.5/93.7 | 15.3/37.1, 22.7/43.0, 22.1/57.3 |

The largest daemon had 298 MiB at 50e1c55, and 260 MiB at f33111c. Both were in `scale-1000`.
A workload cannot address more than two groups in one send, or put one client alone into every group. `two-groups` and `every-group` are the nearest that it can express, and 64 groups per send were not measured.

## First figures: 50e1c55 and dcbd3d9, with an `mtu` of 1,400

Runs of 4 s. Parentheses hold the cores of steal time, where it exceeded 0.5. It hid most differences. A count is the accepted sends/s of a run with refusals.

| Workload, agreed | 50e1c55 | dcbd3d9 |
| --- | --- | --- |
| `torvane` | 7.4/13.7, 40/88 (8.2), 6.7/11.8 | 8.8/18.0, 19/38 (3.6), 7.8/28.3 |
| `torvane-light` | 2.4/4.3, 4.8/13.8 (3.9), 2.3/3.8 | 2.4/4.7, 7.3/17.7 (7.0), 2.3/4.0 |
| `torvane-safe` | 9.4/77, 49/234 (4.2), 226/346 (5.2) | 12.9/52 (0.7), 20/38 (2.8), 12.9/25.3 |
| `torvane`, 225,000/s | 202,000 (4.5), 23/55, 212,000 (3.6) | 220,000 (1.4), 28/63, 21/37 |
| `torvane`, 300,000/s | 208,000 (4.2), 260,000, 209,000 (2.6) | 213,000 (0.8), 232,000, 229,000 |
| `peers-32` | 0.8/1.3, 0.7/1.3, 0.8/1.4 | 0.9/1.5, 0.8/1.3, 0.8/1.3 |
| `peers-32`, 300,000/s | 1.8/7.4, 1.7/5.4, 1.7/4.1 | 297,000 (2.7), 1.8/9.7, 1.8/5.8 |
| `torvane`, 18 replicas | | 103,000 (3.6), 32/103, 19/34 |
| `torvane`, 27 replicas | | 114,000 (4.2), 149,700 at a p99 of 283, 149,500 at 428 |
| 300,000/s, 18 replicas | | 146,000 (1.2), 166,000, 168,000 |
| 300,000/s, 27 replicas | | 99,000 (5.5), 146,000, 161,000 |

## Followers stay off on one host

They lost at both rates. The machine's limit is its total CPU time, not a member's link, and followers add work: the daemons used 24 to 26 cores with them and 21 without.
`compute_replica_count` therefore keeps counting hosts, and not daemons.

## Options against the regression

Accepted sends/s, in thousands, of `torvane` at 300,000/s for 3 s.

| Option | Runs | Result |
| --- | --- | --- |
| 0c70c85, `mtu` 1,400 | 212, 238, 239 | |
| `mtu` 1,500 on loopback | 224, 227 (0.6), 233 | Chosen, because it is the benchmark's stated MTU and a full datagram carries 7% more. **It gave no measurable throughput** |
| The same with `lto = "fat"` and `codegen-units = 1` | 233, 221 (1.1), 245 | 4 to 6% in the two quiet runs, but the ranges overlap, and the build took 137 s instead of 40 |
| `mtu` 9,000 | 252, 264, 264 | 14% more. Not the default: one machine would then stop modelling an Ethernet link. A user can set it |

The wrong guess was that the lower MTU caused most of the regression. It came from a profile on an overloaded machine, which showed 19% more datagrams and 30% more kernel time.

With an `mtu` of 1,500 on both sides, 40 daemons at 40,000 sends/s took 63,644 profile samples against 62,240, on a busy machine. They sent 7% more datagrams and 4% more bytes.

| Item | 50e1c55 | 0c70c85 |
| --- | --- | --- |
| Sealing, with the nonce digest | 2,371 | 2,811 |
| CRC of records | 0 | 375 |
| `submit_request` | 845 | 835 |

The digest and the CRC are each under 1% of the daemons' time, and each protects against a restored process, so both stay. No single function explains the 8% lower highest rate.
That profile is not of a saturated machine with 400 daemons, which is the next measurement to make. The 20-byte watermark in each channel header is the next thing to shrink.

## Recovering the regression

**Result:** the figures at full load are again within the spread of 50e1c55's. `torvane-light`, `one-origin`, `large-payloads` and 64 groups per send remain slower. The targets of 300,000 sends/s, of 10 / 20 ms and of 0.7 times the latency of `torvane-safe` are still missed.

| Cause, from profiles of both builds | Share | Change |
| --- | --- | --- |
| The nonce's digest of each plaintext took as long as AES-GCM itself | 4.6 to 5% of a ring member, and 2.6% of a follower. The first estimate was under 1% | A batch of full datagrams uses one `RDRAND` value. One per datagram was rejected, because the instruction is slow on some processors |
| The generators inserted each sender's name into a hash set | 11% of a generator, or about 0.5 cores | Lookups in batches of 256. At 150,000 sends/s, the generators fell from 3.9-4.2 to 3.5-3.6 cores, against 3.3-3.5 at 50e1c55 |
| Wake-ups at the highest rate | A fixed `stream_batch_spacing_us` of 700 raised it from 206, 217 and 212 to 228, 252 and 234 thousand sends/s | The interval can reach 25 ms instead of 17 while entries wait to be applied |

Fat LTO and the [smaller items](descriptor-cost.md) were in place before the first two were found, and together accepted only 226,000 to 228,000 sends/s. The wrong guess was that the sequencer mattered here.
Leaves showed no regression. Neither the nonce nor fat LTO has a figure of its own beyond its share of a profile and the runs above.

Runs of 3 s after 1 s, alternating, with the cores of steal time in parentheses where it exceeded 0.3.

| Measurement | 50e1c55 | With all changes |
| --- | --- | --- |
| `torvane` at 300,000/s, accepted thousands/s | 189 (3.1), 221 (0.8), 256 | 185 (2.5), 247, 233 |
| `torvane`, agreed p99 | 35.8 (3.7), 15.0, 12.7 | 21.5 (1.1), 12.8, 14.5 |
| `torvane`, safe p99 | 68.1 (3.7), 27.8, 24.1 | 41.2 (1.1), 23.7, 26.5 |
| `torvane-safe`, agreed p99 | 35.6 (2.9), 24.1 (0.9), 19.5 | 26.0 (0.6), 17.2, 18.0 |
| `torvane-safe`, safe p99 | 63.5 (2.9), 46.3 (0.9), 36.1 | 49.4 (0.6), 30.8, 33.5 |
| `peers-32` at 300,000/s, p99 | 18.0 (0.9), 10.0 (1.1), 4.3, 5.6, 11.9, 64.8 | 14.7, 12.7, 9.7, 5.2, 10.4, 6.0 |
| A client's send of 1 byte, µs | 0.56, 0.40, 0.48 | 0.59, 0.50, 0.42 |
| A send to 64 groups, µs | 7.7, 5.7, 6.6 | 8.4, 7.0, 6.7 |

In both builds, the p99 of `peers-32` falls in each second of a run, to 3 to 4 ms in the third of a quiet one. The likely cause is first-touch page faults.
A member's remaining profile is flat: copies 13%, wake-ups 11%, AES-GCM 11% and the sequencer 12%. The machine is full at its highest rate, with 10 cores for the members, 11 for the leaves and 4.6 for the generators.

The other workloads, in runs of 2 s after 1 s. Each is the agreed p99, except for `all-safe`. `scale-1000`, `many-groups` and 3 daemons were not measured again.

| Workload | 50e1c55 | 23ff69b |
| --- | --- | --- |
| `torvane`, 225,000/s | 2.8% refused, 30.2, 58.4 (1.2) | 36.9, 34.3, 36.4 |
| `torvane-light` | 4.1, 4.2, 4.4 | 6.0 (0.4), 4.5, 6.4 (0.4) |
| `peers-32` | 1.3, 1.4, 1.4 | 1.3, 1.5, 1.4 |
| `shapes/one-origin` | 4.8, 5.0, 5.2 | 5.1, 5.8, 6.3 (0.4) |
| `shapes/every-group` | 3.0, 3.2, 3.1 | 3.0, 3.1, 3.0 |
| `shapes/all-safe` | 7.1, 8.0, 8.3 (0.5) | 12.9, 8.6, 7.5 |
| `shapes/two-groups` | 3.9, 4.0, 4.5 (0.4) | 4.0, 4.3, 6.2 (1.6) |
| `shapes/large-payloads` | 12.2, 12.5, 13.6 | 12.8, 14.5, 14.4 |
