# The new data path on 400 separate hosts

**Question.** In the [host model](host-model.md), the new flow control, placement, batching and paths together carry 150,000 sends/s on 400 hosts. The model's tails are too short, and it has never predicted a change.
Does the load hold on real hosts, how does its p99 compare with the probe's, which number of replicas is best, and which stage is now the longest? One machine cannot tell: its limit is the wake-ups of 400 processes. Fewer hosts cannot either, because the batches of a follower depend on the number of its peers.

## Runs

400 virtual hosts of 2 cores, the first with 8, at a link MTU of 1,500. The build is 43ac338a with thin LTO. Each row is one run of `torvane.toml` without `[network]`, in this order, and none was checked. Latencies are p50 / p99 in ms.

These hosts were much worse than those to which the model was fitted. Over its worst 5 s, the median host lost 0.2 cores to steal time, and every tenth host 0.77 or more.

| Program | Sends/s | Warm-up, measured s | Agreed | Safe | Remark |
| --- | --- | --- | --- | --- | --- |
| The probe | 150,000 | 3, 5 | 152 / over 500 | | 3.7% lost. Earlier hosts gave a p99 of 110 to 127 |
| 100 replicas | 150,000 | 8, 12 | 76 / 2,834 | 1,163 / 4,145 | None refused |
| The probe | 150,000 | 3, 5 | 119 / over 500 | | 3.7% lost |
| 140 replicas | 150,000 | 8, 10 | 2,056 / 9,241 | 2,507 / 9,437 | 15% refused |
| 100 replicas | 60,000 | 8, 10 | 28 / 122 | 103 / 379 | |
| 100 replicas, `suspicion_timeout_ms = 500` | 150,000 | 15, 15 | 34 / 237 | 151 / 676 | None refused |
| 100 replicas | 150,000 | 15, 15 | 34 / 173 | 135 / 905 | None refused |
| 0.2.0 | 150,000 | 4, 8 | 487 / 4,456 | 782 / 4,817 | 0.15% refused, and the backlog was growing |

| Stage in the last run with 100 replicas | p50 | p99 |
| --- | --- | --- |
| `to_upstream` | 4.7 | 24 |
| `intake` | 3.0 | 8.1 |
| `backups` | 4.5 | 15 |
| `ordering` | 15 | 46 |
| `payload_wait` | 0 | 16 |
| `stream` | 3.3 | 24 |
| `safe_round` | 92 | 487 |

| Median host in that run | Batches/s | Mbit/s out, in | Cores: daemon, the rest |
| --- | --- | --- | --- |
| Follower | 5,500 | 302, 193 | 0.48, 0.83 |
| Ring member | 7,200 | 291, 104 | 0.40, 0.91 |

## What they show

- **The load can hold, but not reliably.** The same build and settings gave a p99 of 173 ms and of 2.8 s. The two runs also differ in their warm-up, so we cannot tell whether the bad one was only still settling.
- **Roles never settled.** About two followers changed in each second, and each change costs a snapshot from the leader, which then sent 555 Mbit/s. Each change of holders also stalled every replica for about 60 ms, which the model does not charge.
- **Ring members are as loaded as followers,** although every message waits for them. With 140 replicas, their logs were full, and that stopped all intakes for 75% of the time.
- **Safe messages wait for the worst leaf.** One was suspended as late about every 2 s, each time after 0.6 s or more.
- **A first packet to a peer can be late by seconds** on these hosts. Eight to eleven followers were demoted when the load began.

**Wrong guesses.** The model predicted 56 / 114 ms for 75 replicas, and 75, 100 and 140 replicas within 15% of each other. The real median was better than its prediction, the tail far worse, and 140 replicas collapsed.
We had also expected the intake's window to be the next limit. In the good run it held back records for 0.1% of the time.
