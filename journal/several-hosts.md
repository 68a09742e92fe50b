# Several hosts

## Problem

The protocol had run only on loopback and in the simulator. What rate does it hold between machines, what limits that rate, and do the timeouts
adapt to round trips of several milliseconds?

## Conditions

AMD EPYC virtual machines, connected by tunnels that use the hosts' own cores. A bare UDP token over 9 hosts rotates in 14 to 16 ms (median), which is
1.6 to 1.8 ms per hop. No host sent more than 1.07 Gbit/s. The path lost datagrams only in the sender's queue of 2,000 packets. Speeds vary between hosts
and runs, each run draws other ring members, and **each row is one run**, of 6 s unless stated. Clock offsets were known to about 2 ms.

```sh
ordercast bench workloads/torvane.toml --hosts LIST --host-index I --set message_rate=RATE --set membership_change_rate=RATE/50 \
    --set warmup_s=2 --set duration_s=6 --set 'network={one_way_delay_us=0,jitter_us=0,loss_percent=0}'
```

All runs have 400 daemons and 60,000 clients. Latencies are p50 / p99 in ms. "Sent" is what the first host, a ring member, sent in a busy second.
The checker found no violation, except where stated under [Faults](#faults).

## Results

With changes 1 to 5 below, on 20 hosts of 8 cores:

| Link MTU | `mtu` | Offered, sends/s | Accepted | Agreed | Safe | Rotation, p50 | Sent, Mbit/s | Ring member, cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 60,000 | 1,500 | 40,000 | all | 23 / 36 | 55 / 72 | 15.5 | 475 | 0.57 |
| 60,000 | 1,500 | 50,000 | all | 37 / 59 | 86 / 116 | 24.2 | 589 | 0.60 |
| 60,000 | 1,500 | 70,000 (15 s) | all | 35 / 81 | 78 / 129 | 21.2 | 836 | 0.68 |
| 60,000 | 1,500 | 80,000 | 78,300 | | | 23.2 | 922 | 0.74 |
| 60,000 | 1,500 | 100,000 | 87,600 | | | 21.2 | 1,017 | 0.76 |
| 60,000 | 9,000 | 80,000 | all | 26 / 47 | 60 / 92 | 16.0 | 903 | 0.62 |
| 60,000 | 9,000 | 100,000 | 94,900 | | | 20.7 | 1,070 | 0.72 |
| 1,500 | 1,500 | 40,000 | all | 32 / 62 | 85 / 132 | 22.8 | 479 | 0.54 |
| 1,500 | 1,500 | 70,000 | all | 34 / 60 | 85 / 148 | 22.5 | 841 | 0.67 |
| 1,500 | 1,500 | 100,000 | 79,400 | | | 25.8 | 961 | 0.75 |

- The limit seemed to be the outbound link of a ring member, at about 1 Gbit/s. Its host used about 3 of 8 cores. On later hosts
  [it was the window](#the-window-was-the-limit).
- Beyond the limit, sends are refused and the accepted rate stays level. None of these runs had a suspension or a reformation.
- Formation took 0.23 to 0.55 s, and the initial joins 7 to 11 s.

With one daemon on each of 400 hosts (2 cores each, 8 on the first; link MTU 60,000; 10 s), 30,000 sends/s were held: agreed 36 / 119, safe 88 / 258,
rotation 24.8, 514 Mbit/s, 0.31 cores per ring member and 0.030 per leaf. Formation took 0.72 s. There was no suspension or reformation. No higher rate was tried.

With the round trip raised to 13 ms (bare rotation 67 ms) and the default configuration, on 20 hosts, at 30,000 sends/s:

| Code | Accepted | Agreed | Safe | Initial joins | Suspensions and reformations |
| --- | --- | --- | --- | --- | --- |
| Before the changes | 24,000 | | | 42 s | 0 |
| Changes 1 to 4 | all | 113 / 179 | 274 / 346 | 19 s | 0 |

## Changes

Before any run, `bench` was changed to make each host a failure domain. Without labels, nothing keeps two ring members off one host.

| Code | 30,000/s, agreed | 40,000/s | 50,000/s | Accepted of 100,000/s | The same, `mtu` 9,000 | Entry datagrams resent at 40,000/s |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 22 / 44 | 76 / 248 | | 38,600 | 60,300 | 68,482 |
| Changes 1 to 3 | 21 / 35 | 26 / 43 | 38 / 64 | 61,200 | 63,300 | 1,122 |
| Changes 1 to 4 | | | 40 / 192 | | | |
| Changes 1 to 5 | | 23 / 36 | 37 / 59 | 87,600 | 94,900 | 549 |

Changes 1 to 3 were measured together. Each has a simulator test, in `slow_links.rs`, that failed before it.

1. **A margin before repair requests.** The 68,482 retransmissions answered no drop on any host. A busy link delays fragments by more than half
   of the minimum round trip, and each answer lengthens its queue. The margin now grows by a quarter when an original arrives after its request, and
   shrinks by a sixteenth at each request. It is at most one rotation.
2. **An upstream in the leaf's own failure domain**, if one has room. Streams are two thirds of what a ring member sends. With 20 hosts, 19 of its 43 leaves
   are then on its own host, and it sends 304 instead of 466 Mbit/s at 30,000 sends/s. With one daemon per host, only the links between domains gain.
3. **A window that grows with the path delay.** The rate was at most 1.2 MB per rotation, whatever the links could carry. The first version added 64 bytes
   per microsecond from zero, and one seed of the tail-drop test then waited 128 instead of 48 ms. Now 80 bytes are added per microsecond above 2.5 ms.
4. **Resubmitted records are dropped at the upstream** if the sequencer has applied them. The guess was that these copies lengthen the delay after a
   failure. No gain was measured: 343 against 334 ms after a crash. The check stays, because it costs one comparison and saves their bytes.
5. **The token follows the first entry of a visit**, not the last. With changes 1 to 3, the rotation time grew in proportion to the window, and `mtu` 9,000
   gained nothing, because at each hop the token waited for the whole visit on one link. Visits of up to 60 KB are unchanged.

### Tried and rejected

- **A smaller visit while the mean loss exceeds 8%.** In the simulator, over 10 seeds of 50 MB/s in bursts, the longest wait fell from 257-946 to 165-231 ms with
  a transmit queue of 150 KiB. It rose from 42-127 to 89-175 ms with 300 KiB, and 2 of the 20 runs reformed. The window therefore does not react to loss.
- **Adaptive delays on leaves' channels** were not built. Their retransmissions are nearly all spurious too, but only 0.2 to 0.7% of the stream datagrams.

## The window was the limit

These runs used 20 other hosts, of 6 cores, with a link MTU of 60,000 and a least round trip of 2 to 3 ms. Each lasted 6 to 15 s. "Sent" is now the mean of the
ring members' own counters, so it includes the streams within a host. None had a violation, suspension or reformation.

A leader that served learners sent 2.3 Gbit/s here, so the links could not be the limit. In six overloaded runs, the accepted rate times the rotation time was
1,880 to 2,050 messages, whatever the rate. The window grew with the *minimum* round trip, while a loaded rotation took 22 to 28 ms.

| Code | Offered, sends/s | Accepted | Rotation, p50 | Sent, Mbit/s | Ring member, cores |
| --- | --- | --- | --- | --- | --- |
| 1e2f937 | 70,000 | all | 24.8 | 1,125 | 0.65 |
| 1e2f937 | 90,000 | 87,300 | 23.5 | 1,336 | 0.71 |
| 1e2f937, twice | 130,000 | 74,600, 66,600 | 26.1, 28.3 | 1,203, 1,076 | 0.66, 0.61 |
| The same with a fixed base window of 2.5 MiB, twice | 160,000 | 108,100, 106,300 | 29.8, 27.5 | 1,772, 1,729 | 0.74, 0.72 |
| 87477ff, with the adaptive window | 90,000 | all | 31.3 | 1,427 | 0.67 |
| 87477ff | 160,000 | 99,100 | 32.4 | 1,600 | 0.73 |
| 1ad902f, with the fan-out thread, on other hosts | 160,000 | 97,300 | 33.4 | 1,587 | 0.75 |
| 8151914, on those hosts | 100,000 | all | 24.9 | 1,634 | 0.76 |
| 8151914 | 110,000 | 108,300 | 32.9 | 1,724 | 0.77 |
| 85dc096 | 100,000 | all | 25.2 | 1,613 | 0.76 |
| 8483f55, on a third set of hosts | 100,000 | all | 32.4 | 1,646 | 0.76 |
| ae78433, on a fourth | 100,000 | all | 29.0 | 1,604 | 0.77 |
| ae78433 | 110,000 | 98,700 | 34.1 | 1,486 | 0.74 |
| 2dd933f, on those hosts | 100,000 | all | 23.3 | 1,602 | 0.73 |
| 2dd933f | 110,000 | all | 28.2 | 1,776 | 0.81 |
| 2dd933f | 120,000 | 103,100 | 36.2 | 1,602 | 0.74 |

**The highest rate held is 110,000 sends/s**, once, with agreed latencies of 56 / 140 ms and safe ones of 128 / 283 ms. At 100,000 they were 39 / 69 and 93 / 141 ms.
The rate depends on which hosts the ring draws: on the slowest ones [the link is the limit](independent-check.md#refusals-and-healthy-leaves).
The fixed window raised the peak RSS of a ring member from 130 to 235-275 MiB, and backpressure then stopped 9 to 15 visits per second.

With leaf shares and the larger window (0cc48cb), a fifth set of hosts held no higher rate. Each row is one run of 8 s.

| Offered, sends/s | Accepted | Remark |
| --- | --- | --- |
| 110,000 | 109,893 | 553 refused. Agreed 426 / 623 ms, at a rotation of 39.6 ms |
| 120,000 | 113,448 | |
| 130,000 | 96,663 | |

### Relaying through leaves

The relay build sends the batches of up to 8 leaves as one bundle to one of them. It is 1e2f937 plus that change. The runs alternated.

| Condition | Direct: accepted sends/s | Sent, Mbit/s | Relay: accepted sends/s | Sent, Mbit/s |
| --- | --- | --- | --- | --- |
| 60,000 offered | all; agreed 33 / 57, safe 83 / 168 | 965 | all; agreed 30 / 61, safe 79 / 210 | 622 |
| 130,000 offered | 74,600, 66,600 | 1,203, 1,076 | 84,000, 81,000 (87,100 with 24 leaves) | 871, 841 (807) |
| Base window of 2.5 MiB, 160,000 offered | 108,100, 106,300 | 1,772, 1,729 | 112,300, 105,800 | 1,216, 1,119 |
| Each host capped at 500 Mbit/s, 80,000 offered | 37,600, 39,500 | 609, 641 | 44,700, 44,900 | 477, 479 |

It saves a third of the bytes. That gains 16% where the links are the limit, and nothing measurable elsewhere: the second row is within the spread of the direct runs.

## `ring_size` and `commit_copies`

| Code | Setting | Sends/s | Agreed | Safe | Sent, Mbit/s | The defaults: agreed, safe |
| --- | --- | --- | --- | --- | --- | --- |
| Before | `ring_size` 5 | 20,000 | 19 / 34 | 43 / 65 | 466 | 21 / 57, 47 / 113 |
| Before | `ring_size` 5 | 30,000 | 23 / 77 | 53 / 150 | 705 | 22 / 44, 51 / 101 |
| Before | `ring_size` 19 | 36,700 of 40,000 | | | 381 | 76 / 248, 160 / 320 |
| Before | `commit_copies` 3 | 30,000 | 19 / 42 | 44 / 80 | 454 | 22 / 44, 51 / 101 |
| After | `ring_size` 13 | 80,000 | 44 / 121 | 98 / 184 | 687 | Not held |
| After | `commit_copies` 3 | 50,000 | 26 / 42 | 61 / 80 | 599 | 37 / 59, 86 / 116 |

A larger ring spreads the streams over more links, and a smaller one rotates sooner. Fewer copies save hops and tolerate fewer failures. The defaults stay.
The ring of 19 was limited by the fixed window, and its bursts overflowed the queues of 4 hosts, by up to 881 packets.

## Faults

`torvane-faults.toml`. The longest wait of an unaffected client's agreed / safe message, in ms. Only the first run included the last two faults.

| Hosts, code, sends/s | Leaf paused | Ring member paused | Killed | Stopped | 10 partitioned | 10 killed | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20, before, 20,000 | 86 / 154 | 571 / 574 | 443 / 510 | 125 / 141 | 106 / 190 | 116 / 183 | 0 |
| 20, changes 1 to 3, 20,000 | 53 / 140 | 352 / 381 | 334 / 356 | 139 / 168 | | | 2 |
| 20, changes 1 to 4, 20,000 | 67 / 150 | 529 / 533 | 343 / 388 | 130 / 136 | | | 1 |
| 20 at 13 ms, changes 1 to 4, 10,000 | 262 / 375 | 871 / 888 | 835 / 934 | 250 / 348 | | | 1 |
| 400, with the snapshot in steps, 20,000 | 100 / 173 | 540 / 532 | 468 / 507 | | | | 14 |

**The target of 200 ms is missed** when a ring member fails: the timeout and the reformation alone take 180 to 300 ms on these links, and 470 to 490 ms at 13 ms.
The figures of a run with violations are not valid as results, and are listed only for diagnosis. Every violation was the suspension of a healthy
daemon during another's pause (P10.3). No message was lost or misordered, and those daemons were resumed within 0.31 s.

- On 20 hosts, the suspended daemons were all on the paused member's host, where the replacement is preferably chosen, and one's log shows a stall.
  The first guess was a retransmission timeout in the tunnel. The likely cause is the learner, which decoded its snapshot in one step. The snapshot is now
  loaded in steps. The 20-host runs were not repeated. On 400 hosts, neither of the two learners was suspended.
- On 400 hosts, 14 leaves were suspended at once, 0.2 s after a promotion. They were probably among those that had moved to the new member.
  At this size the test network delays the first packets between two hosts that have not communicated recently. A leaf that a promotion moves
  now has 2.5 times the silence limit for its first answer.

Before the changes, one leaf was also suspended for 0.23 s without any fault, at 40,000 sends/s, with the links saturated. Its cause is unknown.

### 400 hosts of one core

Commit 175ce59, `torvane-faults.toml`, one daemon per host. The daemon, its 150 clients and the tunnel share the core. The first host had 8 cores.
The checker found no violation in either run.

| Offered, sends/s | Accepted | Rotation, p50 | Promotions under load | Leaves suspended after one | Other events without a fault |
| --- | --- | --- | --- | --- | --- |
| 20,000 | 13,300 | 78 | 3 | 0 | None |
| 7,000 | all | 43 | 8 | 0 | 4 members demoted for `packet_loss` and 1 as slow, 5 excluded after token timeouts or a broken link, 1 leaf suspended |

- The allowance for a first contact holds. The one leaf was suspended 0.3 s after a demotion, to which the allowance did not apply.
- At 7,000 sends/s, the longest agreed wait was 274 ms for a paused leaf, and 735, 901 and 928 ms for a paused, killed and stopped ring member.
- Most exclusions came within 7 s, in which the ring shrank to 4 members and latency reached 5 s. No loss was injected, and no kernel dropped a datagram.
  The cause is not established. The hosts may have stalled, and the loss meter counted fragments that were more than a rotation late as lost.
- In the overloaded run, the median wait was 5 s and the longest 30 s, and SIGTERM of a ring member took 10 s.
- Both runs also lost healthy ring members during the initial joins, which took 25 to 27 s.

### The same hosts, with the cause of each removal

These builds logged the votes and probes behind each reformation. Each ring member's host recorded its CPU use and a bare UDP probe to the other members.
All runs offered 7,000 sends/s. The audit's clients, unlike the benchmark's, join as soon as their daemon runs, while the ring still has one member.

| Code | Workload | Result |
| --- | --- | --- |
| 8483f55 | `torvane-faults.toml` | No violation, and no healthy daemon suspended during the load. 5 healthy members were removed before it. Agreed 86 / 614 ms, longest 1,248 |
| 133b66d | The audit's `hosts.toml`, seed 803, `setup_s` 40, `load_s` 130 | **Congestion collapse for 100 s**, until a new generation. 102,566 connections got `no_quorum` |
| ae78433 | The same | The ring was complete after 0.7 s, and no send was refused. A ring member's host lost power, was destroyed, and was replaced 49 s later; its daemon was admitted in 0.1 s. **5,128 `Drain` and 1 `HealthyIsActive`** |

| Event | Evidence | Cause |
| --- | --- | --- |
| The healthy leader removed for `packet_loss`, during the initial joins | All three probed members "lost" 48 of 48 replies. Their cores were saturated, and the bare probe was 30 to 50 ms late | The loss probe waited about 12 ms, and counted late replies as lost. This probably explains the four such demotions above |
| 4 members excluded 0.15 s after their promotion | They were running, but their promises missed the short wait after a token timeout. They had never communicated with each other | Probably the delay of a first contact |
| The collapse | A ring of two removed the 8-core founder for a broken link, although its probe lost nothing. That left one member of one core with 399 leaves. It got 8% of the core, and received 13,700 datagrams/s of 1.2 KB while nothing was ordered | By that rate, each leaf sent a full probe about every 20 ms, although the round trip was 0.9 s. A leaf now backs off |
| `Drain`, and 3 healthy members removed as slow or lossy | All but one came when the 60,000 clients sent their safe markers at once, which they had 6 s to complete. That one, and the suspended leaf, came during the initial joins | Overload of the single cores |

- The collapse depends on a race between the first promotion and the joins, so one run without it does not prove the fix.
- Neither audit run had a wrong order or a gap. The collapsed run reported 146 `NoGap`, all of them events after the connection's last, at the end of an incomplete drain,
  and 105 `Removal`, all `daemon_failed` views for daemons without an injected fault. Its histories lack one host, which was destroyed.
- The loss probe and the wait for promises were changed afterwards, in 1fd50ff. That code has not run on 400 hosts.

## The benchmark's last steps on 400 hosts

Two runs on 400 hosts of 2 cores had no report 130 s after their drain. Three others took about 60 s, of which the check was 25 s.
400 `bench` processes on loopback addresses did not reproduce that, so its cause is not established. They showed three costs that grow with the hosts.

| Cost | Change | Result |
| --- | --- | --- |
| The checker kept the view index of every history until all were loaded, and most of their views are equal | It loads 32 histories at a time | With `--merge` on 2 cores, the peak RSS fell from 2,830 to 830 MiB, and the page faults from 833,000 to 423,000. It still takes 11 s. First-touch page faults are far slower on a new virtual machine |
| Host 0 served 16 hosts at a time, and waited for the slowest of each 16 | 16 threads take hosts from one queue | Not measured on separate hosts |
| Each host killed its daemon after its own clock estimate, so the later estimates ran while the remaining daemons probed every host | All daemons end before the first estimate | Not measured on separate hosts |

Every host now prints the generators' own totals before these steps, and host 0 prints the progress of the transfer.

With these changes, a run of 10 s on 400 hosts printed those totals, but had no report 55 s after its drain. Host 0 receives about 300 Mbit/s there.
After 6 s at 100,000 sends/s, one of 400 histories had 2.7 MB. Zstandard reduced it to 665 KB at level 1, to 607 KB at level 3, which is now used, and to 552 KB at level 19. Grouping the bytes of equal significance first gave 1,314 KB.
Each host's received names add 240 KB. A run of 15 s at 150,000 sends/s therefore sends host 0 an estimated 600 MB, which takes 16 s, before a check of 25 s.
