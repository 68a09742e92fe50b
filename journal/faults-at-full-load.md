# Faults at the full load

## Problem

The first run of `torvane-faults.toml` at 150,000 sends/s on 400 hosts refused nothing, and one daemon's failure delayed others by 0.4 to 0.6 s. But a partition of ten daemons delayed them by 1.2 s,
the waits exceeded 1 s until 5 s after its end, and a healthy follower was demoted as lagging. The [host model](../docs/internals/host-model.md) `measured` showed the same with `--timeline`, and traces then gave the causes.

## Phases of a wait

These are from the model, before the changes below. Without a fault, its longest wait in each 50 ms is already 130 to 170 ms, for an agreed message behind a safe one of its connection.

| Fault | Phases, in ms | Longest agreed / safe wait |
| --- | --- | --- |
| The leader crashes | 170 until the next ring commits, up to 130 for the resubmitted backlog, and 145 for a safe round beside that backlog | 455 / 491 |
| A follower crashes | 180 until its suspension, 100 for its leaves' catch-up, and a safe round | 388 / 393 |
| A leaf pauses | 140 until its suspension, and the rest of a safe round. Only a connection with a safe message waits | 255 / 285 |
| Ten daemons are cut off, among them a relay and its first follower | 200 until the relay's suspension, 130 until that follower's, 90 until the demotion of the relay's other follower, 270 for its leaves' catch-up, and a safe round | 796 / 829 |

## Changes

Each row adds to the previous one. All have that partition, for 1.2 s, with one seed.

| Change | During the partition | After it |
| --- | --- | --- |
| None | 796 / 829, and a demotion | 339 / 373 |
| The prefetch is pipelined, and an orphaned follower gets an older relay | 572 / 617 | 281 / 320 |
| A follower's suspension is not held, and no ring member takes a returning leaf | 505 / 559 | 203 / 203 |

- **Prefetch.** A new stream requested the payloads of 8,192 stored items, and the next ones a round trip later. That is 55 ms of the log at this load, so every move took 150 to 270 ms, also one without a fault.
  A stream now requests up to 4 MiB at once. That of a suspended daemon keeps the earlier pace, because nobody waits for it. One whose daemon has not answered requests nothing further: the failure of a zone had caused 680,000 fetches/s for crashed leaves.
- **Orphans.** The relay with the fewest feeds got a failed relay's followers. That was another orphan, or the failed relay's replacement, whose log begins after their next entry.
- **Hold.** The leader held a suspension for up to 50 ms while others were imminent. A leaf's delays only safe messages, but a follower's delays every message of its leaves.
  The table's run had no hold at all. That split the views of daemons that fail together into two records, so a follower's suspension now waits for up to 10 ms.
- **Returning leaves.** After 1 s, a leaf asks to be served by any replica that hears it, and it always asks a ring member. So all returning leaves caught up on members, which have no payloads, and stayed there. The median ordering delay tripled.
  A member now takes a leaf only after two other moves.

## Leaves that fail beside a replica

On `contended`, a leaf's silence limit is about 220 ms, and every safe message waits for the last suspension. Traces of each verdict in partitions of ten daemons showed three causes of a late one.

| Cause | Delay | Change | Gain by itself |
| --- | --- | --- | --- |
| The detector clock omitted the stall of the ring, or of a relay's followers, so the silence limit began only at its end | 150 to 320 ms | A stall counts while other served daemons keep answering. The silence must outlast it by 50 ms | Seed 3 went from 771 to 669 ms, with a first version for leaves only |
| The upstream's own pings were late during the backlog, which quadrupled the limit | 410 ms | That applies only while no other daemon answers | From 407 to under 200 ms in the scripted test |
| The failed follower's replacement took over a failed leaf, whose silence began again with the limit of a new path | 270 ms | An upstream keeps the leaf with the lowest acknowledgement longest | The partition that showed it went from 924 to 643 ms, in a shorter run with the same targets |

| Seed, and the replicas among the ten | With only the last change | With all |
| --- | --- | --- |
| 1: a follower and a relay | 602 / 643 | 471 / 498 |
| 2: none | 529 / 540 | 413 / 437 |
| 3: a follower and a member | 739 / 771 | 535 / 559 |
| 4: a member and a relay | Over 1,116 | 1,190 / 1,196 |

These runs precede the followers' jitter margin, and none was repeated on real hosts. In seed 4, a stall of the leader had raised the token timeout to 320 ms. The relay's followers were then 520 ms behind,
and applied only 1.6 times the usual rate. One of their leaves had failed too, and was judged only after that.

With the followers' margin, seed 3 had 553 / 603 ms, and a crash of the ten daemons of seed 1 had 675 / 703. So 600 ms is still missed when a relay or a member is among the ten.
A member's graceful stop had 171 / 190, which is the wait without a fault. The 1,274 ms on real hosts therefore probably had another cause.

**Wrong guess:** that a leaf which lacks the oldest unreleased safe message is the one to keep. That message waits for the first daemon to fail, and the others may have acknowledged it.

## A third of the hosts

| Preset and fault, with labels | During the fault | After it |
| --- | --- | --- |
| `cloud`, a crash, before all changes | 537 / 553 | 100 / 118 |
| `measured`, a partition of 2 s | 826 / 853 | Over 1,142 for agreed messages, and no safe message for the run's last 0.85 s |
| The same, with the changes below | 802 / 815 | 1,073 / 1,113 |

Nothing was refused, and no other daemon was suspended. The wait has four detections in series: the members, the relays that those fed, the followers of those, and their leaves. Each takes 130 to 200 ms.

- **Resumptions starved safe messages.** Each change restarts the round of every unreleased message, the leader wrote one every 300 ms, and a round took 450 ms beside the catch-up of 133 daemons. A resumption now waits for the previous restart's release.
  With a round of 400 ms, `series_of_resumptions_does_not_starve_safe_messages` has a longest wait of 1.1 s.
- **Fetches for absent leaves** went on at 20,000 per second, one for each round trip of each stream. A suspended daemon's stream now requests nothing until it answers.
  The first version counted that time as a wait for the payload, so a returning leaf was suspended again as `payload_unavailable`.

## Memory

Each replica counted every payload of the unacknowledged items toward its limit, although it stores about an eighth of them. At this load, one active daemon with a lag of 1.5 s therefore slowed and then stopped all senders, and 0.7 s sufficed beside a full archive.
It now counts at most the payloads that it stores. In the regression test, a leaf pauses while 160 MB are sent: 3,405 sends stayed unordered before, and none does now.

The earlier run with 140 replicas had seemed to fill the members' logs. By reading, no follower can do that, because a member keeps no entry for one. Its flag also stands for [one member's lag](local-flow-control.md#on-400-real-hosts).

## Results

The longest agreed / safe wait of the other clients, in ms. The model ran with all changes up to e841c837, and another seed than above. The real hosts ran 0a083120 once, with the checker. Neither refused a send.

| Fault | `measured` | 400 real hosts |
| --- | --- | --- |
| A leaf pauses | | 511 / 566 |
| A follower pauses | 303 / 335 | |
| A relay crashes | 430 / 447 | |
| The leader pauses | 377 / 401 | |
| A member pauses | | 439 / 446 |
| A member crashes | 396 / 410 | 513 / 461 |
| A member stops | | 410 / 449 |
| Ten daemons are partitioned | 444 / 482 | **757 / 920** |
| Ten daemons crash | 298 / 305 | 533 / 576 |

The model suspended no other daemon. The real run suspended late leaves throughout, also without a fault, so that a graceful stop seems to cost 410 ms. One such suspension fell into a pause, which failed P10.3.
The partition's longest wait was not traced. [The restart of a zone](bug-2261-restart-of-a-zone.md) and [weak uplinks](bug-2260-slow-recovery-from-weak-uplinks.md) miss their targets too.

**What stands in the way of 250 ms.** A detection takes 130 to 170 ms, a catch-up about 100, and a safe round beside it 100 to 190. An agreed message waits for all three if its connection has just sent a safe one.

## Overload

| Run | Offered | Ordered | Refused | Suspensions |
| --- | --- | --- | --- | --- |
| `measured`, 400 hosts, 7 s, before the model had the fair share | 420,000 | About 290,000 | About 900 | 0 |
| `measured`, 100 hosts with 24 replicas, 10 s | 259,000, and then 70,000 | 114,000, as while its backlog drains | 990,000, and 3,400 of the next 616,000 | 0 |
| One machine, 400 daemons with 75 replicas, 10 s, 8e80c272 | 240,000 | | 8,580 of 4.5 million | **4**, not traced |

Every client took part in these overloads, so none of them shows a sender that stays at its usual rate. Such a sender waits in its origin's one queue, for up to 8 s in the model.

Fair queueing among an origin's connections was not built. It would hold each connection's requests once the oldest record is late, and admit them in turn as others are confirmed.
But the send buffer's limit and the reports of delayed sends both read the age of the oldest record, which would then stay short. They would need the age of the held requests too.

## 2,000 daemons

Each daemon counted all daemons for each admission, which made a formation cubic. In the model that was 125 core-seconds, and it is 38 with an incremental count. The virtual time is about 4 s, and `torvane-light.toml` then has a p99 of 12 / 22 ms on `cloud` with 36 replicas.
On one machine of 32 cores, 2,000 real daemons formed a cluster in 43 s before that change.
With 150 replicas the model needed over 39 GB for the initial joins, and we ended it.

## What failed

| Attempt | Result |
| --- | --- |
| A returning leaf postpones its request for 100 ms, so that it keeps the upstream that has its pushes | Half of the leaves still moved, because that upstream's probes had backed off to an eighth of the outage. It also failed two tests of slow links and paused holders. Dropped |
| An intake weighs each backlog only up to one batch, so that other leaves pass that of a returning one | No gain after the partition of a zone, and a burst that fits the buffers had a refusal. Dropped |
| Every moved feed avoids young relays | That changed the tree during the formation, in which no follower lags. Only orphans do so now |

**Wrong guess:** that fetches from failed holders waited for their timeouts. Of about 20,000 fetches, 13 took over 70 ms. Most of those waited for a push from an upstream whose own feed had stopped, so that its pushes seemed queued. That is unchanged.
