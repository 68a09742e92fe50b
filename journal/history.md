# The history and its replay

## Problem

Every restart of a client or a daemon lost the messages in between. The followers limit the cluster's throughput, so a history could add no traffic and nearly no work for each message.
They also change roles every few seconds on noisy hosts, and a batch's holders vary, because its release does not wait for the slowest backup. [`docs/internals/history.md`](../docs/internals/history.md) describes the result.

## How a replay knows that it is complete

Only the chosen design was built. The other figures are computed for `torvane.toml`.

| Option | Why not |
| --- | --- |
| Every replica indexes each record's positions and holders, and one coordinates a replay | 15,000 entries/s on every follower, and a new replica must copy that index before it can serve. A handover must change the holders in every index |
| Shards by the hash of the group's name | A message would travel to 5 further replicas |
| A shard for each upstream or holder group, whose members fetch what they lack | Each bypass of a backup becomes fetches, and each change of roles reshuffles the groups |
| Each holder sends a bitmap of the records that it has, and the reader selects a cover | 1.2 MB for a gap of 10 s. With varying holders a cover needs about two of each five, so each message arrives twice |
| Each holder counts the messages that it has passed | The total for a range needs an index again, and a repeated message cancels a missing one |
| **Each message links to the previous one's position, and the links' hashes must add up** | Chosen. It needs one further number in the sequencer, and a store proves only its own spans |

A shard keeps its holder's slot as its name when it is copied. So the holder lists in the index never change, and "the first holder that is read" stays a partition.
The cost is that each round asks every holder. The replays of one daemon therefore share their rounds: otherwise 60,000 clients would make each holder scan its 10 s 60,000 times instead of 400.

Messages in the log have no holders. Choosing five by the holder table was rejected, because replicas apply an entry in different steps and could disagree near a change. The ring members take them all, and have no other history while there are followers.

## Copies

| Question | Chosen | Rejected |
| --- | --- | --- |
| After a demotion | The leaf keeps its segments | A copy to its successor: up to 512 MiB for each change of roles, between the busiest hosts |
| When does a stop copy? | After the removal, before the exit | In the phase `Closing`, a ring member still appends, and the other stopping daemons wait for it |
| To whom? | A leaf that has started recently | The new follower is the bottleneck. A daemon that has yet to restart would copy the segment again |
| After a crash | Only the log's shard is copied again | Rebuilding a holder's shard reads 512 MiB from followers during a failure, and most of it expires meanwhile |
| Transport | Requests without state at the server | A channel for each pair, whose batches would count in the ordering's pacing, and which needs a life cycle for 400 readers on each holder |

## Memory

The first rule let the history use the sum of what `retention_bytes` and `receive_budget_bytes` leave unused. A daemon at one limit would then keep a history of the other's size. Peak RSS while a paused leaf fills 256 MiB of retention with messages of 8,000 bytes:

| The history's limit | MiB |
| --- | --- |
| Reaches zero when a budget is full | 382, 383 |
| Reaches zero at three quarters of it | 318 |

With messages of 200 bytes and the second rule, the peaks were 302, 307, 329 and 443 MiB, and 269 to 315 without a history. In the three runs that were sampled, the history was empty before the peak.
The run with 443 MiB retained 479,000 messages on saturated cores, and the others under 448,000. The payload table doubles at 458,752 entries, which is the likely cause. No run without a history reached that count.

Items for active daemons do not count as used. Otherwise a stall of one second would discard the history just before the clients of a crashed daemon need it.

## Measurements

The replays are predictions of the host model: `load --few-groups --warmup-s 10 --duration-s 2 --resume N`, on `measured`, at 150,000 sends/s. The resuming connections join their groups in addition to the original ones. Each row is one run.

| Resuming hosts | Window's target | Current after | Agreed p99, ms | Safe p99, ms |
| --- | --- | --- | --- | --- |
| 0 | | | 86.5 | 149.9 |
| 1, with 150 clients | Constant | 1.00 s | 84.9 | 144.7 |
| 400, with 60,000 | Constant | None within 5 s, in which 9% was replayed | 289 | 422 |
| 400, after a gap of 3 s | Growing | None within 3 s, in which 12% was replayed | 294 | 407 |

With all 400, the ordering keeps its rate, nothing is refused, and no replay fails. But they advance at only a sixth to an eighth of real time, so after a gap of 10 s some would expire. On 100 hosts at a quarter of the load, they advance at half of real time.
The likely cause is that each round needs every holder, and a follower that is behind with the log sends only 2 MiB/s. Leaving the busiest holders out of a round was not tried. The share of the 60,000 joins in that p99 was not separated.

| Cost in the steady state | Result |
| --- | --- |
| One replayed follower in `perf`, without system calls and encryption | 20 of 475 samples, of which 11 are page faults while the store first fills |
| 16 real daemons on 3 shared cores at 6,000 sends/s, in alternating runs: cores with the history | 2.59, 2.60, 2.69 |
| Without it | 2.12 in a disturbed run, 2.64, 2.69 |
| Their agreed p99 with it, ms | 24, 25, 19 |
| Without it | 84, 21, 20 |

Those runs cannot resolve 5%. The cost on separate hosts was not measured.

170 seeds of `run_random_faults` had no gap and no violation. Omitting every seventh selected message in the server makes the checker fail them.

### After bug 2368

[That bug](bug-2368-replays-slower-than-the-expiry.md) made replays slow on busy hosts. The host model now spreads a host's resumptions over 0.5 s, and counts from the first.

| Run | Result |
| --- | --- |
| The host model with 75 replicas at 60,000 sends/s: 150 clients after a gap of 10 s | Current after 0.81 s |
| The same gap with 60 real daemons at 8,000 sends/s, on 5 cores that other work also used | 3.4 and 3.3 s, against 5.3 and 9.4 s before. The agreed p99 was 1.6 to 9.9 s, so these runs compare little |
| All 7,200 clients of 48 real daemons after a gap of 10 s. The daemons got 1.5 cores | Current after 17 s. None expired, and the peak RSS was 61 MiB |

`bench` divides its budget for the history by twice the replicas instead of by all daemons, which gives 400 daemons the default 60 s.

## Wrong guesses

- **A constant target of 5 ms for the window's delay.** A busy host has that delay without any reads, so the window fell to one datagram. With real daemons on saturated cores, 150 clients needed 5 to 10 s, and a stopping follower 2 to 4 s, though much of that was the run queue. A target that grows as the window shrinks was [not enough](bug-2368-replays-slower-than-the-expiry.md).
- **An exiting daemon knows the replicas.** The stream of a sole ring member ends before the ring that replaces it, so it found no target, and a rolling restart lost the history. It now also uses the decision that removed it.
- **A stop may take `removal_timeout` longer.** Not if it has ended the quorum: see [bug 2204](bug-2204-history-delays-a-majoritys-restart.md).

## Limits

- A diverged ring member serves the log's shard with consistent but wrong positions until the next checkpoint, as it serves its leaves. A diverged holder's sums do not match, which gives `lost`.
- A read's timeouts start no measurement of the path. If only large datagrams are lost, and no other traffic has found that, a replay of 1 MB took 24 s.
- A changed bit in an index's hash of the names would hide a message. The CRCs cover only the bodies.

## 400 daemons on one machine

8037a197 ran alternately with 0.2.0 on an idle machine of 32 cores, with new seeds and thin LTO. No run had a violation, a refusal or a failed resumption. Latencies are p99 in ms, agreed / safe.

| Run | 0.2.0 | 8037a197 |
| --- | --- | --- |
| `torvane.toml`, 10 s | 20 / 39, 39 / 73, 24 / 45 | 31 / 61, **177 / 243**, 25 / 47 |
| The same with eight readers of the shards of a prefix | | 32 / 64 |
| 75 replicas at 60,000 sends/s | 81 / 177, 134 / 270, 107 / 214 | 69 / 137, 63 / 120, 50 / 99 |
| The same without a history | | 55 / 104 |
| The same while 72 daemons restart, four at a time, and all clients resume | | 101 / 362 |
| The same while a leaf is down for 10 s | | 76 / 270. Its clients were current after 3.1 s |

The 177 ms were not traced. The rolling restart had about 215 MB of history on each daemon, so it does not show that [bug 2368](bug-2368-replays-slower-than-the-expiry.md) is fixed. The history's cost is below the spread of these runs.
