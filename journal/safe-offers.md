# A second path for safe payloads

## Problem

On 400 hosts, the safe round took 59 ms against a limit of 10, and safe messages had a p99 of 350 to 477 ms. The round is the maximum over all daemons.

A temporary patch traced sampled rounds, in the host model and on 100 real hosts. The model's figures are with 0.1% loss. Each cell is the mean in ms for the daemon whose acknowledgement was last. The real hosts' clocks differ by up to 15 ms, which can shift time between their first and last row.

| Until | `contended`, 400 hosts, all rounds | `bursts`, 400 hosts, the slowest 2% | Real hosts, all rounds | Their slowest 2% |
| --- | --- | --- | --- | --- |
| Its upstream has applied the payload | 15 | 51 | 11 | 49 |
| The earlier items have their pushes | 4 | **110** | 2 | 12 |
| The stream's batch leaves | 3 | 15 | 1 | 14 |
| The upstream has the acknowledgement | **28** | **73** | 16 | 45 |
| The members have applied it | 15 | 16 | 12 | 12 |
| The round | 65 | 266 | 42 | 131 |

- **The median is the stalls of the worst leaf and its upstream.** In the model, 90% of the daemons have acknowledged after 24 ms, and the last after 53. Without any wait for a push, that would be 51.
- **The tail is a late follower's leaves.** They pass its queues twice, and after its demotion they wait for the fetches of their new upstream. Three quarters of the slowest rounds in `bursts` ended with a leaf that had moved.
- **That follower's queue is mostly before its socket.** On real hosts it applied the payload 49 ms late, and the datagram had waited in the socket for 10.

## Options

| Option | Result |
| --- | --- |
| A payload overtakes a missing push in its stream | Not built. The trace limits its gain to 2 ms at the median, and the leaves still pass the late follower twice |
| A quicker repair of a lost datagram | Not built. None of 680,000 probes between the real hosts was lost |
| A second socket or a priority on the late follower | Not built: it could save only those 10 of 49 ms |
| Ring members send the payloads to late daemons | Not built. They are 70% occupied, and a slow member costs a reformation. The followers have the same log |
| **A second follower exchanges offers and receipts with each late daemon** | Kept. It covers the missing push, the late upstream or relay in both directions, and the catch-up after a move |
| **A late follower supplies itself** | Kept. With the previous row alone, it was the last in three quarters of the slowest 10% of the rounds: its stream waited for pushes, and its acknowledgement for a further poll of 25 ms |

[Architecture](../docs/internals/architecture.md#offers-of-safe-payloads) has the rules.

## What each part gains

Latencies are p99 in ms. The first table is `bursts` with 100 hosts, 28 replicas, a ring of 3 and 60,000 sends/s, for 10 s. No rule for demotions differs between the columns.
The clients of a late follower and its leaves get about 4% of these deliveries, and so set much of the remaining p99.

| Seed | Round: before | Suppliers | Also its own log | Safe: before | Suppliers | Also its own log | Agreed: before, after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 601 | 171 | 196 | 114 | 216 | 257 | 173 | 94, 98 |
| 602 | 240 | 126 | 121 | 294 | 216 | 201 | 121, 117 |
| 603 | 283 | 124 | 107 | 327 | 169 | 201 | 92, 93 |
| 604 | 253 | 133 | 107 | 306 | 192 | 216 | 108, 122 |

| 400 hosts, 150,000 sends/s, p50 / p99 | Agreed: before | After | Safe: before | After |
| --- | --- | --- | --- | --- |
| `bursts`, seed 701, 6 s with one demotion | 42 / 97 | 42 / 91 | 106 / 313 | 105 / 175 |
| `contended`, seed 501, 1.2 s | 40 / 83 | 40 / 81 | 101 / 153 | 98 / 135 |
| Seed 502 | 53 / 106 | 52 / 101 | 126 / 176 | 121 / 170 |
| Seed 503 | 46 / 97 | 45 / 92 | 114 / 166 | 110 / 153 |

| 100 real hosts, one run each, p50 / p99 | Agreed: before | After | Safe: before | After |
| --- | --- | --- | --- | --- |
| Eight hosts lose 60% of their cores for 5 s each | 28 / 107 | 25 / 82 | 84 / 440 | 66 / 272 |
| Undisturbed | 24 / 62 | 25 / 70 | 61 / 158 | 66 / **205** |

The disturbed run with offers replaced a ring member, so it fails P10.3. The undisturbed one had no gain: its slow rounds waited for leaves whose hosts [stalled](stall-window.md) for 50 to 150 ms, which no second path can avoid.

**Cost.** A follower sends 20 to 40 more batches/s of about 4,400, and a leaf 5 of 230. The bytes differ by under 1%. A daemon can store 16 MiB of payloads ahead of its stream.

## Not kept

Each row is `contended` with offers, and the mean of the round in ms. A change of the code moves that by about 2.

| Variant | Round | Without it |
| --- | --- | --- |
| The supplier forwards each receipt to three members | 60.9 | 61.0 |
| A daemon is late after 5 ms, or after 20 | 60.2, 59.9 | 61.0 |
| A follower sends its late acknowledgements before it applies new entries, three seeds | 59.3, 76.3, 67.3 | 61.0, 75.6, 68.6 |

The first had a safe p99 of 203 ms in the disturbed run on real hosts. Its way back took 12 ms in both runs, so that is chance.

## Correctness

The tail already allows missing agreed messages, so holding a payload ahead of the stream changes no guarantee. But a payload in the stream had implied four further things, which an offer has to check:

| Implied | Check |
| --- | --- |
| The daemon has all earlier unreleased payloads, and the last change | It stores only a continuation under the same change. The tail's model has a counterexample for each of the two |
| It has the fencing token of a claim | No offer has a message of an election, or any after it |
| It has the confirmation of the last change, by which it recognizes an outdated cut | The offer states that. **The first version lacked this check.** Reading the model's assumptions found it, and no test |
| It has every earlier join and leave of its clients | It stores no payload whose group has an unconfirmed change. The first version lacked this too: [bug 4520](bug-4520-offer-overtakes-a-join.md) |

`replicas::safe_offers` has the simulations. The offers shifted the timing of the seed of [bug 4183](bug-4183-excluded-member-costs-a-copy.md), whose test is now scripted.

## What stands in the way

**The median is unchanged, and the goal of a p99 of 100 ms is missed.** A release must wait for the stalled host itself, and one of 400 nearly always stalls: in the model, the payload reaches the last daemon after 43 ms, and the mean one after 11.
