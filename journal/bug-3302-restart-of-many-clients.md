# 3302: the restart of many clients slows all others (partly fixed)

**Found by** a benchmark on 400 hosts at 150,000 sends/s, in one run of a model.

**Symptom.** 15,000 resuming clients restarted after 3 s. For 2 s the p99 of all clients was 900 instead of 100 ms, eight followers were demoted, and a ring member was replaced. Nothing was lost. The waits of 10.9 s were those of [2470](bug-2470-replay-on-long-paths.md).

## Cause

The host model got the fault `kill_clients`, and ran that workload on `contended`. The delay needs no replay: it is the 40,000 memberships, which every replica removes at once and then adds at once.

- **Exits.** Each daemon's disconnect record took a whole first step. A group of 1,000 members thus had about 200 views, each with a scan of its members on every replica.
- **Joins.** The windows limit one group or one daemon, and 400 of them admitted all joins together. The intakes then held every message behind those.

The model charges a view like a message. For the rows marked *scans*, a temporary patch added 1.8 µs for each change and 30 ns for each scanned member, which are estimates. Each cell is the longest agreed / safe wait of the other clients in one run, in ms. It is about 140 / 170 without the fault.

| Variant | Exits | Restart |
| --- | --- | --- |
| Before, without `resume` | 300 / 327 | 1,058 / 1,212 |
| Before, with `resume`, whose joins followed the replays | 300 / 327 | 611 / 649 |
| *Scans,* without `resume` and without shared views | 916 / 958 | |
| *Scans,* without `resume`, with both changes | 239 / 270 | A p99 of 109 / 191 over the whole run |
| Both changes, with `resume`, whose joins now precede the replays | 165 / 197 | 297 / 350 |

The last run had no reformation, and one demotion as slow. On 100 real hosts with a quarter of the clients, the unchanged build had a p99 of only 92 / 151 ms without `resume`, and 199 / 295 with it.

## Fix

- **Shared views,** at protocol version 9. The daemons divide four first steps, and the remainders of their records merge into one departure. Its paced steps give each group one view for all of them. A record with over 2,048 memberships stays apart, as does any beyond a backlog of about 2 s.
- **A window of joins for the cluster,** at any version. It admits about 1,024 changes in a round trip. A daemon starts with its share, and doubles that while its views show few changes of others. A connection that already works may make 4 changes without it.

| Option | Result |
| --- | --- |
| A window of 512 | The joins took over 2.5 s instead of about 2 s, with no visible gain |
| Only a connection with an earlier join is exempt | Running clients in no group waited 1 s for their first join, and their messages with it. Any ordered request now counts |
| Pacing by the deliveries on each daemon | Rejected on paper. A rate that suits 400 loaded hosts would slow three idle ones a hundredfold |
| The sequencer defers joins | Rejected on paper. It needs replicated state, and would not work at version 8 |
| A survey has only 6 requests in flight | **Wrong guess:** that the 40,000 inventory requests cause the remaining peak. It was 401 / 438 with that and 406 / 415 without, on `--few-groups`. Dropped |
| A lower rate of replays on ring members or lagging replicas, and a larger window | Not built. The sources' rate limits the replays, so a larger window gains nothing. By calculation, members at 8 MiB/s would need over 20 s for a zone's safe messages |

**Cost.** When that many clients exit, the last views come about 1 s later, also those of an election. When they start, a join and its connection's later requests wait for up to about 2 s. A single daemon needs about 8 round trips for 400 joins instead of one or two.

## On 400 hosts

One run with both changes had a p99 of 182 / 291 ms during the exits. After the restart it was 570 to 940 ms for 4 s, so **the target of 300 ms was missed,** and a member was replaced.
That member had 0.4 to 1.0 cores of steal time from before the restart, and the peak ended with its replacement. One run cannot separate that from the restart's load, which added 0.12 to 0.2 cores to a follower's daemon.

The replays needed 26 s. The sources served 3.3 GB in 16 s, of which the clients got 0.13. The model on `bursts` with `--few-groups` showed the same, and a trace of its rounds gave the cause.
A first request timed out in its source's queue, and the reader then discarded the reply. Those timeouts also counted as the path's delay, so it discarded whole rounds for a slow source.

| Variant | All 15,000 clients are live after |
| --- | --- |
| Before | Only 36% after 8.9 s. The sources had served 1,461 MiB for 281 |
| A slow source must have caused half of the round's duration | 5.5 s |
| A late reply counts, and the wait at any source extends all timeouts | 3.7 s |
| **Both** | 3.7 s. The sources served no more than the rounds used |

**Wrong guess:** that the followers served a quarter of their rate. They sent as much once the load had ended, and their scans used the rest. On 400 poorer hosts, every client was then [live after 11.7 s](where-the-time-goes.md#the-comparison-with-19671fec), but the peak remained.

**What remains.** In the model, the peak at the restart lasts 0.5 s. Its probable cause is the records that change no membership, such as each replay's query of its position, which no window limits. That was not isolated.

**Tests.** Both of `client_restarts.rs` fail without their change. The unit tests of `change_window.rs` and `sharing_tests.rs` cover the limits. Each of `history/reads/tests.rs` fails without its rule. None covers the half of a round's duration.
