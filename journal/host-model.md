# A model of hosts in the simulator

## Problem

On 400 virtual hosts of 2 cores, 3ef1fb0 orders about 120,000 of the 150,000 sends/s of `torvane.toml`. The simulator carried all of them at a p99 of 50 ms ([bug 420](bug-420-load-on-400-hosts.md)),
because it charges only a fixed time for each iteration and 400 ns for each datagram. A new data path needs hundreds of experiments, and 400 hosts are rarely available.

## Design

| Option | Result |
| --- | --- |
| Add costs to `Cluster` | Not built. It has one thread, and decodes, searches and records every datagram. A run at this load took several minutes, and any change risks the course of the seeded tests |
| A second event loop, in steps of the shortest network delay | Chosen. Hosts are independent within a step, so they run in parallel, and the result does not depend on the thread count. It lacks `Cluster`'s assertions, and has the history checker |
| A copy of the load's parameters in the example | Rejected. The benchmark's workload and schedule moved into a crate, so both run the same operations |
| Charge the real CPU time of each call | Rejected. It would follow every optimization, but no run would repeat, and 75 replicas on one machine share its caches |

Every cost is for something that the node does, and none is for a role. `docs/internals/host-model.md` lists them.

## The fit

All rows have the preset `measured`, and the data path of 3ef1fb0. The runs on real hosts are one run each of 8 to 10 s, with tracing. Latencies are p50 / p99 in ms.

| 60,000 sends/s | Real hosts | Seed 1, 3 + 3 s | Seed 3, 3 + 3 s | Seed 2, `--few-groups`, 2 + 2 s |
| --- | --- | --- | --- | --- |
| Agreed | 74 / 137 | 70 / 132 | 66 / 121 | 72 / 126 |
| Safe | 156 / 289 | 158 / 221 | 147 / 209 | 160 / 219 |
| Backups, pushes, ordering: mean ms | 15, 15, 23 | 13, 15, 30 | 13, 15, 27 | 12, 14, 34 |
| A median follower's batches/s | 8,200 | 8,119 | 8,313 | 7,993 |
| Its bare acknowledgements | 1,800 | 1,821 | 1,850 | 1,878 |
| Its Mbit/s out, in | 168, 97 | 155, 95 | 161, 94 | 157, 93 |
| Its cores: daemon, the rest, idle | 0.36, 0.88, 0.49 | 0.33, 0.84, 0.56 | 0.33, 0.86, 0.55 | 0.32, 0.84, 0.58 |

| 150,000 sends/s offered | Real hosts | Seed 1, 4 + 4 s | Seed 2, `--few-groups`, 4 + 4 s |
| --- | --- | --- | --- |
| Ordered per second | About 120,000 | 123,460 | 123,710 |
| Refused | 6% | 1.3% | 0.6% |
| Agreed | 1,278 / 7,832 | 1,854 / 5,369 | Not drained |
| Safe | 1,614 / 8,061 | 2,198 / 5,671 | Not drained |
| Time with `cluster_backlog`, `cluster_lag` | 19%, 37% | 38%, 40% | 44%, 35% |
| Fetches/s | Up to 12,000 | 9,940 | 10,139 |
| Follower: batches/s; Mbit/s; cores | 6,000; 326, 174; 0.49, 0.84, 0.40 | 5,807; 327, 191; 0.46, 0.78, 0.48 | 5,780; 333, 195; 0.46, 0.77, 0.51 |
| Ring member | 5,100; 217, 73; 0.40, 0.74, 0.60 | 4,584; 221, 78; 0.43, 0.76, 0.54 | 4,553; 203, 79; 0.42, 0.74, 0.60 |
| Leaf | 300; 2, 33; 0.06, 0.14, 1.75 | 244; 3, 32; 0.05, 0.17, 1.73 | 230; 3, 32; 0.05, 0.16, 1.75 |
| Steal of a follower, of a leaf | 0.26, 0.06 | 0.28, 0.05 | 0.26, 0.04 |

On `delay-only`, an agreed message takes 29.9 ms at 2 ms for each hop. That is 15 hops, as the path in `docs/internals/architecture.md` suggests.

### Changed data paths

The real hosts also ran three variants without safety rules. The model ran them for 1 + 1.5 s with `--few-groups`, so an overload's latencies are far shorter, and only the direction counts.
The real intervals of "long batches" were not recorded: the model had 16 ms for pushes and 8 ms for the intake. The second row led to the kernel's cost below, so only the others are independent of the fit.

| At 150,000 sends/s | Real: agreed, safe | Model: agreed, safe | Model: ordered |
| --- | --- | --- | --- |
| No flow control | 5,210 / 23,593, 20,447 / 26,345 | 700 / 2,231, 2,022 / 2,433, with a third undelivered | 99,000 |
| Also long batches, and no wait for pushes | 733 / 6,423, 5,538 / 8,323 | 206 / 1,309, 1,082 / 1,711 | 136,000 |
| Also 140 replicas | 71 / 680, 426 / 1,303 | 134 / 354, 363 / 487 | 149,000 |

### Misses

- The tails are too short: the safe p99 at 60,000 by a quarter, and both p99s with 140 replicas by a factor of 2 to 3. The model's stalls are independent, last at most 20 ms, and have a constant rate on each host.
  Real hosts probably have longer episodes. So the model flatters a design that waits for the slowest host, and one that selects hosts by their past.
- Ordering takes 4 to 11 ms too long. The parts outside the three measured stages are too short by about as much.
- `cluster_backlog` holds twice as often as on the real hosts.
- Without flow control, the real fetches rose to 300,000 per second. The model had 10,000 in its short run.
- About 30 values were fitted to about 50 figures, from single runs. The tables determine the sums of each thread, but not their split into costs for a packet, an iteration and a wake-up.
  A design with far fewer batches is an extrapolation.
- No check was made against the C probe, or against the benchmark on one machine.

### Wrong guesses

Those rows have `--few-groups` and 1 to 2 measured seconds, unless stated.

| Model | Result | Cause |
| --- | --- | --- |
| A daemon reads as soon as a core is free | 14,200 batches/s, and 136 / 472 ms at 60,000, with all groups | The batch intervals follow the read delay, which was near zero. A mean wake-up delay of 0.3 ms gave 10,300 batches/s, and 0.6 ms gave 7,700. The preset has 0.5 ms, which is inferred and not measured |
| The tunnel costs 4 ns for a byte, as a linear fit of the tables suggests | 85,000 ordered | Too much of it was serial. At 2 ns, with a longer wake-up of the tunnel, 148,000 were ordered |
| All of "the rest" is the serial tunnel | 120,000 to 144,000 ordered in runs of 2 to 3 s, and the tables seemed to match. But 4 + 4 s with all groups gave 157,000, and the second variant above ran at 73 / 201 ms | The rest was 0.2 cores short, so both cores were never busy. Demotions then moved the roles to fast hosts within seconds. With 0.25 cores of parallel work in the kernel, slow followers fall behind in applying the log, as real ones do |

The last one is the lesson: a fit to short runs of an oscillating overload proves little. The ordered rate swings between 34,000 and 204,000 in successive quarters of a second.
The fit is also sensitive. With the kernel's work at 9 µs and the tunnel at 30 µs for a packet, the median at 60,000 was 158 ms.

## Baseline on ordinary cloud hosts

The preset `cloud` has the same costs for the daemon and the clients. Everything else in it is assumed. Each run has seed 1, all groups, 75 replicas and 1 + 2 s.

| Offered | Ordered | Agreed | Safe | Median follower: batches/s; Mbit/s; daemon's cores | Between zones | Limit |
| --- | --- | --- | --- | --- | --- | --- |
| 150,000 | All, and checked | 18 / 27 | 36 / 47 | 19,627; 404, 245; 0.86 | 11.2 Gbit/s | None. The daemons fill their thread with small batches |
| 300,000 | 238,000 | 468 / 2,533 | 663 / 2,684 | 9,494; 609, 334; 0.93 | 15.6 Gbit/s | The followers' one thread. `intake_window` holds 74% of the time |

With 24% of the uplinks at 250 Mbit/s and `--few-groups`, 150,000 sends/s take 222 / 843 ms, and the ordered rate swings between 21,000 and 258,000.
The model has no second sending thread, and the CPU costs are those of slow hosts, so the limit at 300,000 is probably too low.

## Run time

| Attempt | Result |
| --- | --- |
| Profile at 60,000 sends/s | The model's own functions take 6%, and Rayon 1%. The rest is the core, its copies and its allocations, and no function has over 8% |
| Pace the initial joins in the order of the groups, for locality | 86 core-seconds instead of 84. `join_group` copies the member list for each new daemon, on each of 75 replicas. Not kept |
| A sixth of the memberships | The joins take about 12 core-seconds. The tables above show the same figures |
| Fewer hosts or messages, with higher costs | Not built. The batches of a link depend on its messages per interval, so either would change the bottleneck |
| 8 threads | 11 s for 62 core-seconds, on a machine with other load |
