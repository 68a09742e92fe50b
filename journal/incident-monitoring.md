# Monitoring of incidents

## Problem

Injected faults left no trace. A leaf paused for 12 s disconnected 150 clients without an alert or their names, a recipient's pause of 2 s was in no histogram,
and 30 pauses of a ring member for 70 ms did not change its token hold time, because the token waits in the socket before that time starts.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Measure stalls | Two clock reads around each iteration, which miss a pause during the wait; a watchdog thread; the lateness that the slow-reader rule already computes | The last, in its existing branch. It omits stalls under 10 ms, and the part of a pause before the next deadline |
| Measure lag | A send time in each item, which needs synchronized clocks and bytes in every message; the stream's age that the slow-reader rule already has | The last, as a maximum per half second, which costs one comparison per iteration. It sees pauses and suspensions. Only the upstream knows an active leaf's transit time, as the stage `stream` |
| Name the clients | One line each, of which the rate limit would keep 20; lines with up to 1,700 bytes of names | The last |
| Rates of remote clients | Fetch all clients twice, an estimated 18 MB each time for 60,000; periodic snapshots, which cost time without a query; a baseline on request | The last. A daemon keeps 8 baselines, and reports at most 20 clients |
| Find the slow host | The host with the slowest stage; the host whose stalls explain that stage | The last. With 30 pauses of `daemon-3` for 70 ms, `commit` had a p99 of 71 ms on the other members, and its maximum was on `daemon-2`. The stalls were 17.9% of the time on `daemon-3`, and under 1% elsewhere |
| Rank `hosts` | A second survey with the histograms; one number in the summary | The last: two surveys would halve the limit of concurrent reports. JSON keeps the order by name |
| The generation | Decimal or hexadecimal | Hexadecimal in all text, because cursors have it. JSON keeps its number |

## Test

The process test runs Prometheus with the shipped rules, with each minute shortened to a second, and takes about 43 s beside the other tests. It covers a healthy run,
every query of the dashboard, a slow reader, stalls, a pause, a removal and the loss of the quorum. `failure_alerts.rs` has the other rows of the table of failures, in five tests with their own clusters.
A path that drops full datagrams showed in no metric, because the cluster falls back to smaller ones without a suspension. It now has a gauge and an alert.
A late leaf is tested only with loss, and not with a CPU quota or a full link.
No Grafana has loaded the dashboard.
