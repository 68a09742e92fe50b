# Safe payloads and wide groups: direct, relayed or multicast

## Problem

Each safe payload goes to all 400 daemons. In the main job that is 3,000 payloads/s, and a ring member sends each of them 43 times. With the items of wide groups, such copies are a third of the
2.3 Gbit/s that it sends. Between hosts, a ring member's link can limit the whole cluster (`several-hosts.md`).

## Options

Both alternatives were built on 1e2f937, which is "direct" below. Each is one commit of about 460 lines, followed by its revert.

| Option | Commit subject | Mechanism |
| --- | --- | --- |
| Direct | | Every item is in each recipient's stream |
| Relay | "Send the batches of 8 leaves through one of them" | The member sends the batches of up to 8 leaves as one *bundle*, which holds each item once. One of those leaves rebuilds the channel datagrams of all and forwards them |
| Multicast | "Multicast the items that most of a member's leaves need" | Items for more than half of a member's leaves go once to that member's group. Each leaf's unicast batch has references to them |

Both only compress the transport. A leaf's channel carries the same bytes as before, so a leaf acknowledges only payloads that it holds, and P7 needs no new rule. Whatever a relay or the group fails to deliver is a gap in the
channel, which the member repairs directly. A relay is replaced at its first retransmission timeout.

**Wrong guess:** that either must cost each leaf a second wake-up. A relay that also forwards the leaf's private items is its only source of batches. The multicast socket is not polled, and is read when the unicast batch arrives.

## One machine

32-vCPU AMD EPYC virtual machine, in a network namespace, with the workloads' 0.1% loss. Three alternating runs each, with seeds 1 to 3, of 4 s (`torvane.toml`) or 3 s (`safe-heavy.toml`).
Latencies are in ms, for each run. The other columns are ranges. The checker found no violation.

| Workload | Option | Agreed p50 | Agreed p99 | Safe p99 | Member, Mbit/s | Member, cores | Leaf, cores: mean, max |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `torvane` | Direct | 9.8, 9.4, 11.5 | 22, 26, 67 | 44, 56, 119 | 2,310 to 2,360 | 0.78 to 0.82 | 0.033 to 0.034, 0.037 |
| | Relay | 10.7, 14.1, 108* | 19, 53, 440* | 42, 124, 506* | 1,450 to 1,470 | 0.61 to 0.68 | 0.035 to 0.040, 0.096 |
| | Multicast | 10.6, 11.8, 14.0 | 25, 25, 82 | 60, 53, 134 | 1,550 to 1,570 | 0.78 to 0.82 | 0.034 to 0.036, 0.039 |
| `safe-heavy` | Direct | 3.0, 2.9, 3.5 | 6.9, 7.4, 10.8 | 13, 17, 25 | 2,360 to 2,370 | 0.82 to 0.87 | 0.13 to 0.14, 0.15 |
| | Relay | 3.5, 4.7, 3.7 | 7.0, 24.8, 11.4 | 13, 50, 39 | 800 to 805 | 0.64 to 0.69 | 0.15 to 0.17, 0.32 |
| | Multicast | 3.1, 3.0, 3.5 | 6.8, 6.9, 12.0 | 22, 14, 24 | 620 to 625 | 0.78 to 0.84 | 0.14 to 0.15, 0.16 |

\* 0.5% of the sends were refused. About 3 cores were busy with other work, or stolen by the host.

The machine was near saturation and its speed varied, so the p99 of one option differs more between runs than the options do. The median is consistent: direct had the lowest in every round of `torvane`, and relay was
above it in all six rounds. Relay saves each member 0.14 to 0.23 cores, and a leaf that relays uses two to three times as much as before. Multicast saves the member no CPU time here, presumably because on loopback the sender's kernel makes the 43 copies.

## Between hosts

`torvane.toml` with 400 daemons on 20 hosts of 6 cores, with round trips of at least 2 ms and no multicast. Alternating runs of 6 to 8 s, none with a violation or suspension. A member's Mbit/s includes the streams
to leaves on its own host, which use no link, so with one daemon per host a relay would save more of the link. That was not measured.

| Conditions | Offered, sends/s | Direct: accepted | Relay: accepted | Member, Mbit/s: direct, relay |
| --- | --- | --- | --- | --- |
| Links capped at 500 Mbit/s | 80,000 | 37,600, 39,500 | 44,700, 44,900 | 610 to 640, 478 |
| Links of about 2.3 Gbit/s | 130,000 | 74,600, 66,600 | 84,000, 81,000 | 1,080 to 1,200, 840 to 870 |
| The same, with a base window of 2.5 MiB | 160,000 | 108,100, 106,300 | 112,300, 105,800 | 1,750, 1,120 to 1,220 |

The difference in the second row is within the noise: the ring's window was the limit, and direct accepted 87,300 of an offered 90,000 in another run. Groups of 24 accepted 87,100 in one run.
At 60,000 sends/s, in one run each, the agreed / safe p99 was 57 / 168 ms direct and 61 / 210 ms relayed.

**Wrong guess:** that a relay would raise the highest rate by a third. It gains 16% where the links are the limit, and nothing where they are not.

## Faults

100 daemons and 30,000 sends/s, with 5 random leaves paused for 0.3 s, four times. Some of them are probably relays, since 18 of the 91 leaves are.

| Traffic | Direct | Relay | Multicast |
| --- | --- | --- | --- |
| Agreed only: longest wait in each of three runs, ms | 43, 44, 51 | 39, 50, 129 (5 cores of other load) | Not run |
| With safe messages: longest safe wait in one run, ms | 205 | 183 | 191 (beside other load) |

No run had a violation, or suspended a healthy daemon. A paused relay's effect is not visible beside the delay that the suspensions cause anyway.

The relay passed 1,500 simulator seeds and 53 of the 54 scenario tests. It **fails** `lossy_ring_member_does_not_blame_its_leaves_or_its_neighbors`: at 50% outbound loss on a member, one seed suspends
a healthy daemon. The likely cause is that one lost fragment can lose a whole bundle. The multicast option was not simulated.

## What failed on the way

- **Direct datagrams overtake relayed ones.** A probe or retransmission announced bytes that were still at the relay, and the leaf requested its whole batch again: 27,700 retransmitted datagrams/s from all members in `torvane`, against
  2,600 direct. With a doubled probe timeout, and direct datagrams that announce only their own bytes, 6,400 to 9,300 remain, against 3,300. The disturbed run above still had 28,000. Between hosts, a relay has 2 to 7 times the retransmissions of direct.
- **Groups of 22,** before that fix, did not hold `torvane` in one run: 135,000 sends/s, with 105,000 retransmissions/s.

## Decision

**Direct.** It has the lowest median latency and total CPU time in most runs on one machine, the same rate on fast links, and no leaf depends on another. A larger `ring_size` also relieves a member's link, with no further code.
The relay is worth restoring for a cluster whose members' links are saturated, after its failing test is fixed. Multicast sends the fewest bytes for safe traffic and needs no extra hop, but its gain between hosts is unmeasured, and most clouds lack it.
