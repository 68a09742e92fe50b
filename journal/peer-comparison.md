# Comparison with Corosync and NATS

**Problem.** Ordercast's figures mean little without those of other systems under the same load, on the same cores. A peer that is
badly configured, or whose clients are slow, would make the comparison worthless.

## Results

`benchmarks/measure.py NAME` for each data set, on otherwise idle 32-vCPU AMD EPYC virtual machines. The load is `peers-32.toml` with
1 s of warm-up and 5 s measured, daemons on CPUs 0-11 and the generator on 12-15. Each range covers three runs with different seeds.
The data sets come from four machines of that type, one after another. Ordercast is commit 49da0b6 with its defaults and encryption.
`benchmarks/plot.py` prints this table, and `benchmarks/results/` has every run.

| System | Daemons | p99 at 10,000/s, ms | With 0.1% loss | Highest rate with p99 under 10 ms | p99 at that rate |
| --- | --- | --- | --- | --- | --- |
| Ordercast | 8 | 0.8 | 1.0 to 1.1 | 300,000 | 1.8 to 2.4 |
| Corosync | 8 | 5.4 to 6.3 | 52 to 61 | 10,000 | 5.4 to 6.3 |
| NATS JetStream, 3 replicas | 8 | 3.3 to 3.7 | 3.0 to 4.6 | 20,000 | 5.2 to 5.8 |
| Core NATS (no common order) | 8 | 1.1 to 1.2 | 1.1 to 1.2 | 300,000 | 3.6 to 3.8 |
| Ordercast | 32 | 1.2 to 1.5 | 1.5 to 1.6 | 200,000 | 4.3 to 4.7 |
| Ordercast, every daemon in the ring | 32 | 4.0 to 4.2 | 4.0 to 4.1 | 100,000 | 6.7 to 7.4 |
| Corosync | 32 | not held | not held | none |  |
| NATS JetStream, 3 replicas | 32 | 5.3 to 6.5 | 5.1 to 5.6 | 15,000 | 6.6 to 7.7 |
| Core NATS (no common order) | 32 | 2.3 to 2.9 | 2.0 to 3.0 | 30,000 | 7.1 to 7.8 |

- The rates tried are 2, 5, 10, 15, 20, 30, 50, 75, 100, 150, 200, 300, 400, 600 and 800 thousand, so a limit can be up to the next step.
- **Missed:** 400,000 sends/s with 8 daemons. Two runs gave 6.0 and 12.8 ms. One 2 s run of the earlier commit 155a28c gave 2.6 ms.
  It was not profiled. With 32 daemons, 300,000 sends/s gave 7.5 and 28 ms.
- Corosync with 32 daemons had not delivered about half of the messages 3 s after the load, and gave 18 ms at 2,000 sends/s.
- At 400,000 sends/s, core NATS gave 71 ms in one run, and disconnected a client in another.

**Faults** (`faults`, one run, no violation). The target of 200 ms for unaffected clients was met only by the graceful stop.

| Fault | Longest finite delay shown by the per-second maxima, ms | Seconds with infinite samples |
| --- | --- | --- |
| Pause of a leaf | 202, at its resumption | |
| Pause of a ring member | 425 | 13 and 14 |
| Crash of a ring member | 287 | |
| Graceful stop of a ring member | 91 | |
| Partition of 10 leaves | 465, at the heal | 43 |
| Crash of 10 daemons, 1 in the ring | 416. p99 was 61 to 260 for 10 s, from 2 s after it | |

**Daemon counts** (`ordercast-scale` and `ordercast-flat-scale`, one run per point) were measured twice. The first time, the virtual CPUs waited 767 s and 283 s
for their host, which distorted both. The stored results are the second, at 96ad419, with waits of 10 s and 11 s.

## Design

- Rejected on paper: a peer as another back end of Ordercast's generator. That generator, its drain and the checker depend on views,
  positions and `$daemons`. An adapter would have had to invent them, and the checker would then have checked the adapter.
- Chosen: `crates/bench/src/peer` shares the plan, schedule, payloads and histograms, and has its own event loop and check. The check
  sorts the messages topologically by every client's delivery order. It can fail: core NATS leaves 3,090 of 3,105 messages unordered
  at 2,000 sends/s, and Corosync and JetStream leave none.
- The NATS client is 120 lines on a non-blocking socket. The usual Rust client needs an asynchronous runtime, which adds a thread
  hand-over to each sample. `libcpg` is loaded at run time, so no build needs it.
- Corosync's IPC socket has a fixed name in the abstract namespace, so each daemon needs a network namespace. NATS gets the same.

What favours the peers: no encryption, four generator threads where Ordercast's generator has one to four processes, a send buffer without
a limit, loss per TCP segment before segmentation, and real-time scheduling for Corosync (its default). JetStream keeps its stream in
memory and sends no acknowledgement to publishers. It delivers by republishing, so a client that is disconnected would miss messages.

What favours Ordercast: its daemons use loopback, and the peers' packets cross two veth pairs and a bridge. That cost was not measured.

## Tuning

Each figure is the p99 in ms of one 2 s run, on the machine of the results. Differences under a factor of two are within the noise.

### Corosync 3.1.7

| Daemons, sends/s | `knet` | `udp` (multicast) | `udpu` |
| --- | --- | --- | --- |
| 8, 10,000 | 8.0 | 10.2 | 483 |
| 8, 10,000, default window | **6.4** | 9.0 | |
| 8, 15,000 | 12.9 | 444 | |
| 32, 2,000 | 34.6 | **19.3** | |
| 32, 5,000 | A client failed | 1,630 | Not held |
| 32, 5,000, default window | | 1,909 | |

- The other rows have `window_size` 300 and `max_messages` 100, where the defaults are 50 and 17. The bold settings are used.
- Wrong guess: that multicast would be fastest at every size. It lost to `knet` at 8 daemons.
- With 0.1% loss at 8 daemons (`udp`), `token_retransmit` 700 and `hold` 180, about the defaults, gave 856. 31 and 30 gave 93.
- `sched_rr: no` gave 14.3 against 10.2 at 8 daemons, and 1,384 against 1,630 at 32. The default stays.
- At 32 daemons it saturates with only 4.6 of 12 cores busy. The likely cause is that only the token holder sends, and that on one
  machine the sender also does the kernel's work for 31 receivers. Separate hosts would not have that cost.
- A second client on one daemon could not join a group, because a member is a node and a process id. `--peer` refuses such a workload.

### NATS 2.10.27

It is the package of Debian 13. JetStream in Debian 12's 2.9.10 delivered 5% of the messages at 20,000 sends/s.

| `GOMAXPROCS` | 1 | 2 | 4 | 12 (the default here) |
| --- | --- | --- | --- | --- |
| Core, 8 daemons, 50,000/s | 2.3 | 4.2 | 6.1 | 9.9 |
| Core, 32 daemons, 30,000/s | 25.3 | 14.5 | 14.5 | 17.5 |
| The same with `GOGC=800` | **17.2, 6.9** | 8.5 | | |
| JetStream, 8 daemons, 20,000/s | 13.1 | 9.0 | 4.5 | 6.3 |
| The same with `GOGC=800` | 16.6 | 7.4 | | **4.9** |
| JetStream, 32 daemons, 10,000/s, `GOGC=800` | 14.0 | 8.1 | 9.0 | **3.8** (6.6 with the default `GOGC`) |

- Turning off route pooling changed nothing beyond the noise: 6.3 against 6.9 for core NATS, and 6.7 against 4.9 for JetStream.
- One stream carries all groups, because only that gives an order across groups. A stream per group, and consumers in place of
  republishing, were not measured.
- When all servers started together, about one run in five never created the stream ("no suitable peers for placement").
  Starting each once the previous one accepts clients gave 20 successes in 20 runs.
