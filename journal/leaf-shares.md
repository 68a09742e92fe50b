# Leaf shares

The score of [one-detector.md](one-detector.md) has replaced this.

## Problem

Two 30-minute checks on 20 hosts refused sends for minutes, and nearly all refusals fell while one host was on the ring. Its link carried 950 Mbit/s, the load needed 900, and the other hosts had 1,500 or more.
It lost only 1 to 2%, so the ring kept it. [The independent check](independent-check.md) has the runs.

With two of 20 hosts capped at 900 Mbit/s, the benchmark reproduced that: 66,000 of 77,000 sends/s were accepted. The hosts had 6 cores and a round trip of 3 ms. Each figure below is one run, and each run drew another ring.

## The signal

| Candidate | A capped member | The others | Result |
| --- | --- | --- | --- |
| Lost entries | Not measured again | | It had [failed before](flow-control.md#after-a-fault): a deep queue drops little, and fast hosts drop bursts too |
| The token's round trip, less its minimum | 6 to 12 ms | 3 to 14 ms | The acknowledgement waits in the successor's queue, so this blames the wrong member |
| The same for streams to other hosts, median | 13 to 20 ms | 2 to 5 ms | Chosen, as the upper quartile of all streams, which needs no failure domains |

## Options

| Option | Result |
| --- | --- |
| Demote the member | Not built. It costs two reformations and a snapshot on a ring that is already full, and noise would cause reformations without a fault |
| Move its leaves in a planned reformation | Not built, for the same reasons. It would have reused the lease's rules for a new epoch |
| Relay streams through leaves | [Built earlier](several-hosts.md#relaying-through-leaves): 16% on full links. It makes a leaf depend on another leaf |
| Each member sets its own share of the leaves, by a control record | Chosen. A leaf costs its upstream a stream, and its records times the ring's size, so fewer leaves relieve nearly the whole link |

A share is 1 to 8 eighths. It falls by one after 0.4 s with a queueing delay above 1.5 times the others' mean plus 2 ms, but only while 512 KiB of records wait in the ring.
It rises by one after 10 s at or below that mean, or under a lighter load.

| Offered, sends/s | Equal shares: accepted | With shares, and nothing else changed |
| --- | --- | --- |
| 77,000 | 66,000 | All |
| 110,000 or more | 73,000 | 84,000 |

A capped member settled at 3 to 5 eighths within 2 s. In the simulator, one slow member had limited 14,000 sends/s to 9,000, and all are accepted after 2 to 5 s.
On one machine no share changed, at 150,000 or 330,000 sends/s offered.

## The lease

A new epoch shortens each member's lease to the ring's, because the member may have new leaves. A move has no such step. A moved leaf therefore counts as a new voter, like a resumed one.
That would stop ordering for one lease if the quorum depended on it, so nothing moves unless three quarters of the voters are a majority.

## Failures and wrong guesses

- **The ring first counted as busy by the bytes of its last rotation.** A slow link causes backpressure, whose rotations are empty, so the 0.4 s never passed in 254 of 300 simulated runs.
  The waiting records now decide, and the times accumulate.
- **Each member's limit was rounded up.** An increase then moved no leaf, so the share rose unopposed until all leaves returned at once, every 50 s and with refusals. The division is now exact.
- **Shares do not make a slow host harmless.** It still receives every entry, and delays the token. A ring with two capped hosts and three weak ones accepted 62,000 to 77,000 sends/s,
  and the other members sent a quarter more. [A larger window](flow-control.md#a-larger-window-with-leaf-shares) raised that to 88,000 and 90,000.

## Promotion

The sequencer remembers the latest share of a member in each failure domain, and the leader prefers a domain with a larger one. That costs no reformation.
A domain with a failure used to be avoided for 120 s. Under frequent faults that covers most domains and would hide the shares, so it is now 15 s, and ranks first.
The gain of this alone was not measured on real hosts.

## Replacement

**Wrong guess:** that shares and this preference would do without a reformation. In the next check, a host with 2 cores of steal time joined the ring. Its share fell to a half at once and its link was idle,
but the rotation took 48 to 63 ms, against 23 without it. The backlog of a 0.6 s pause then took 8 s to drain.

A member with half a share or less is now replaced once the rotation has exceeded 33 ms for 2 s. Its successor first loads a snapshot, so there is one reformation and the ring never shrinks.

| Condition | Reason |
| --- | --- |
| The 2 s | Without them, the simulator replaced a member whose moves were about to suffice |
| 4 s after any suspension or demotion | The recovery needs the links, and a pause may cause only two reformations |
| A backoff from 0.5 to 32 s between replacements | Every candidate may be slow too |

## Under faults

The audit's `hosts.toml` with seed 812, at 77,000 sends/s, with three hosts capped at 950 Mbit/s in both directions. Each run drew other rings, and the hosts' steal time varied, so the rows show no order.

| Code | Load, s | Faults | Refused sends | `Liveness` | `HealthyIsActive` |
| --- | --- | --- | --- | --- | --- |
| Shares | 200 | 14 | 35,000 | 4 | 0 |
| Shares, the larger window, bursts of 256 KiB | 200 | 14 | 161,000 | 6 | 2, on a capped host in the final burst of safe messages |
| The same with bursts of 1,280 KiB and the choice of domains | 300 | 22 | 129,000 | 46 | 0 |
