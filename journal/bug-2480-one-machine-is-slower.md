# 2480: one machine without followers is slower than 0.2.0 (open)

**Symptom.** Five alternated pairs of `torvane.toml`, for 15 s with thin LTO and new seeds, compared 3ef1fb0 with 184a1339. All passed the checker.

| Build | Agreed p50, ms | Agreed p99 | The daemons' cores |
| --- | --- | --- | --- |
| 3ef1fb0 | 12.7 to 14.5 | 22 to 31 | 21.9 to 22.5 |
| 184a1339, four runs | 16.3 to 17.2 | 28 to 31 | 22.9 to 23.2 |
| Its first run | 672 | 946 | 21.3 |

That run had only 0.25 cores of steal time, and 3ef1fb0 had 0.6 just before it. Four of [seven earlier runs](cpu-contention.md#the-release-against-its-predecessor) also had a p99 above 200 ms.

**Cause.** Not traced. Each ring member uses 0.95 cores, so the likeliest cause is a higher cost for each record, with no capacity left to drain a backlog. Two runs without the history were slow too.

Four more pairs compared d7cc119e with 8dd3c505, on a machine with 0.05 to 20 cores of steal time. The earlier build was no better: 148 and 1,655 ms, and two runs with refusals, against 65, 79 and 549 ms, and one with refusals.

**Not tried.** A profile of a ring member in both builds, and a bisection. The work on the data path was measured with followers, which hid this.
