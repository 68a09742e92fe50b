# 2191: the backoff for policers slows healthy leaves (open)

**Symptom.** `torvane.toml` on one machine of 32 cores, with default settings and no fault, suspends healthy leaves as `lagging`. No promise of order or delivery is violated.
The table has the p99 in ms of e1ee814f and 0.2.0, alternated on an otherwise idle machine, for 12 s with a new seed in each run.

| Build | Agreed | Safe | Suspensions |
| --- | --- | --- | --- |
| 0.2.0 | 37, 21, 17 | 68, 39, 31 | 0, 0, 0 |
| e1ee814f | 116, 53, 160 | 545, 406, 852 | 9, 4, 11 |

**Cause.** Commit 8b9a42b8, the [rate limit of a channel](policers.md). These runs of 10 s are from another machine, with one seed.

| Build | Agreed | Safe | Suspensions |
| --- | --- | --- | --- |
| 0.2.0 | 33 | 69 | 0 |
| e1ee814f | 99, 45 | 623, 358 | 7, 1 |
| e1ee814f, with `loss_percent = 0` | 251 | 848 | 15 |
| e1ee814f without that commit, with thin LTO | 32, 40, 40 | 62, 84, 74 | 0, 0, 0 |

It also happens without configured loss, so the limit probably takes reordering or a late read for loss. That was not traced.

**Why no check failed.** The change was measured only in the simulator. CI runs this workload with `suspicion_timeout_ms = 2000`, and asserts no latency. That run had a p99 of 13 and 31 ms, and no suspension.

**Remedy.** That commit is reverted, so senders again hardly back off from a policer. The two tests `open_bugs::*_backs_off_from_a_policer_*` are expected failures.
A second design was not tried: only real daemons that lack CPU time can show that it is harmless.

**With followers,** the same alternated runs at 120,000 sends/s and 75 replicas refused 0.06%, 0 and 0, against 13%, 13% and 8%. Their p99 was 3.5 to 5.3 s, with all cores busy.
