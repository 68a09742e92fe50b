# What the fixes of protocol version 9 cost

## Method

`bench` ran the main job's workload (400 daemons, 150,000 sends/s) on one machine of 32 cores, alternately with 19671fec and c4a7de71, each with a new seed. Other tenants took CPU time from that machine, and the last column has how much.

| Build | Agreed p50 / p99, ms | Safe p99, ms | Refused | Daemons' cores | Stolen core-seconds |
| --- | --- | --- | --- | --- | --- |
| 19671fec | 22,675 / infinite | infinite | 44% | 13.8 | 724 |
| c4a7de71 | 786 / 1,335 | 1,401 | 0 | 19.9 | 237 |
| 19671fec | 18 / 63 | 124 | 0 | 21.2 | 29 |
| c4a7de71 | 3,555 / infinite | infinite | 5% | 18.9 | 204 |
| 19671fec | 1,262 / 4,047 | 4,096 | 0 | 19.0 | 204 |
| c4a7de71 | 17 / 49 | 100 | 0 | 21.1 | 54 |

## Result

No run had a violation. The stolen time decides the latency, so the runs cannot show a small cost. The least disturbed run of each build has the same CPU time and about the same latency. Nothing was measured with followers, with replays or on separate hosts.

The fixes' other costs are in their own files: a replica's [memory](bug-3300-outage-discards-history.md), the time of a [stop](history-handover.md), the [survivors' exchange](tail-exchange.md), a [distant ring member](bug-2505-distant-host-never-joins-ring.md) and the libraries' [buffers](receive-window.md).
