# 420: 400 separate hosts accept only 90% of the load

**No longer seen.** Since the later changes of the data path, 400 such hosts [accept the whole load](where-the-time-goes.md#the-last-check). The remaining waits are [bug 2367](bug-2367-roles-move-without-a-fault.md).

**Found by** `ordercast bench workloads/torvane.toml` on 400 hosts of 2 cores, at 4a8bb5d (`four-hundred-hosts.md`).

**Symptom.** The cluster accepted 135,000 of 150,000 sends per second, at a median latency of 250 ms. The order and completeness of those runs were not checked.

**Cause.** Unknown. An untested guess is that one stalled host's backlog stops every intake.

**Earlier attempts.** Neither 130 replicas nor fewer leaves for the relays raised the rate.

**Test.** `modeled_faults::steal_time_on_followers_leaves_the_full_rate_and_a_short_tail` asserts that 48 modeled hosts with bursts of steal time refuse nothing, and order 97% of the load in time. The build with this bug has no such model, so that assertion was never seen to fail.

**The simulator shows it only with its [model of hosts](host-model.md).** Without that, two runs had 400 hosts, 4,000 clients, round trips of 2 to 3 ms, 40 µs per iteration, and 150,000 sends/s for 2.5 s. Each took several minutes of CPU time.

| Further fault | Refused sends | p50 / p99 in ms |
| --- | --- | --- |
| None | 0 of 375,066 | 21.5 / 50.4 |
| One host in a hundred stalls for 40% of the time, up to 20 ms at once | 0 of 374,824 | 23.7 / 63.9 |

Stalls of that kind thus do not confirm the guess. Harsher ones could force a failure, but that would show the assumption instead of this bug.
