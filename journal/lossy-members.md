# Finding a lossy ring member

The score of [one-detector.md](one-detector.md) has replaced this.

## Problem

Each member reported the share of its fragments that arrived only by repair, and the leader demoted an outlier after two checks.

- Loss in what a member sends is spread over the other eight, so that member stayed.
- The checks were two token timeouts apart, which grow under loss. At 15% in both directions the member left after 1.7 s, with refusals until then.
- A sample never expired. When a loss on every link ended, the last member to renew its sample was demoted.
- A needless repair counted as a loss.

## Options

| Option | Verdict |
| --- | --- |
| The sender counts the requests for its entries | Not built. A wholly lost entry is requested from other members |
| Probe all members periodically | Not built. It adds traffic, and small datagrams do not show the loss of large ones |
| The token announces the number of fragments sent, and each member counts the first transmissions that arrive | Chosen |

A member measures its predecessor and the rest separately. Loss from the rest is its own, and loss from the predecessor alone is the predecessor's.
A sample has at least 100 fragments and 50 ms. The lowest of four must exceed 5%, and 2.5 times the mean of the others' *highest* samples of the last 4 s.

| Loss at one member | Time until it has left, simulated at 10,000 sends/s |
| --- | --- |
| 15% inbound, or both ways | 260 ms |
| 15% or 50% outbound | 520 to 910 ms, most of it for four samples of one member's fragments |

On real processes at 100,000 sends/s, a member with 15% loss left after 253 ms, and no message waited more than 240 ms. That was before late fragments were credited, which adds one sample.

## Wrong turns

- The reformation's probe of 48 requests first kept the right to overrule the measurement. A leader with 15% inbound loss then excluded a healthy member by chance. The probe now only checks a slow member.
- On 400 one-core hosts, 4 healthy members were demoted for loss in one run. Late fragments were suspected, since a delay that grows for four samples read as a loss. A fragment is now
  credited to the sample that announced it. The simulator had shown no demotion at delays of 5 to 50 ms even before that, and the run on those hosts was not repeated, so the cause is not established.
- In a ring of 5, a member with 15% outbound loss got a healthy one demoted for inbound loss in 2 of 200 seeds. Only two of the four others see that sender among "the rest", which halved their mean.
  A member now reports no inbound loss while its predecessor's fragments arrive: 0 of 200. With 50% and 80% outbound loss, 6 of 400 seeds still demoted a healthy neighbor first.

## Beside a full link

Three seeds of the simulator failed with one full link. Each finding below was then measured alone, on a scripted fault.

| Finding | Change | Effect |
| --- | --- | --- |
| A sender's tail drop read as its recipient's inbound loss. The predecessor's fragments should have cleared that member, but those that follow the last token counted as lost | They are not yet expected | Ring of 3: a healthy member was demoted in 20 of 20 seeds, now in none |
| Even a correct demotion leaves a ring of two, and one crash during it ended the generation | A ring of three first waits up to 1 s for a learner, and swaps both in one reformation | Any one of the three can crash at that moment |
| Streams kept the link full after the token had stopped. The member's promise took 45 ms, and the coordinator waited 21 | The wait covers twice the members' queueing delay, but at most two rotations and 0.1 s | No healthy member suspended in 400 seeds |
| A failing repair demoted every holder of the entry, among them the slow member's successors | Only those with the highest `aru` leave | A healthy member was demoted in 36 of 99 seeds, now in 4 of 99, and in 11 of 400 |
| Seed 9539734: with datagrams of 60 KB, the streams' probes alone exceeded a link of 120 Mbit/s, which then dropped the token and the promises | On a queueing path a probe has at most 2 KiB | Dropped bytes fell from 2.7 to 0.58 times the sent ones. The new test's limit of 1.0 was set from these figures; its first guess was 0.5. One seed in five exceeds it by chance, as its own did after an unrelated change, so it now applies to the median of 15 |

Two versions of the wait were too short. With the mean delay, seed 7033718 still failed. With the delay only while 512 KiB of records waited, 2 of 300 seeds did.
The remaining demotions are presumably of successors that hold every entry too.

## The token's round trip

The acknowledgement of a retransmitted token was a round-trip sample, so loss lengthened the timeout that repairs it. Such a token now gives no sample and lengthens only the next timeout, as in Karn's algorithm.
With 30% of the tokens lost, the simulated median wait fell from 55.7 to 4.5 ms.

## Random delays

In seed 8455067, a member delayed 80% of its datagrams by up to 1.7 suspicion timeouts. It stayed on the ring, and its healthy leaves were removed.
All figures here are simulated: 17 hosts, a ring of five, a round trip of 3 ms, 4,000 sends/s, and 8 s of delays up to 165 ms, with 20 seeds for each case. **None of this has run on real hosts.**

| Mechanism | What it did |
| --- | --- |
| Channel | A leaf requests a gap after about 10 ms at most, and such requests halve the congestion window. It stayed at 16 to 28 KiB, and each window waited for its latest datagram |
| Leaf share | A request discards the timed batch, so no round trip was sampled. The queueing delay read 30 us while leaves lagged by 3 s. The ring was also busy in none of 259 visits, because two lagging leaves of 17 cause no backpressure |
| Replacement | It needs a reduced share |
| Loss meter | It credits late fragments, and read 0 |
| Token timeout, slow member | The first of the token's retransmissions to arrive counts, so a rotation took only 20 to 55 ms. The member received every entry in time |
| Assessment of leaves | It gives leaves longer while their upstream's link is lossy, on the assumption that the upstream is about to leave. Nothing made it leave |

### The rule

A member reports itself in the token, and leaves like a lossy one, once both of these have held for a net 0.3 s. Its successor alone can cause the first, and its leaves alone the second.

- Its token is acknowledged later than the path explains, by 5 ms plus 6 times that delay on the ring's fastest hop.
- Most of its active leaves, and at least two, have reported reordering within 1 s. A quarter also acknowledge later than 50 ms plus two mean round trips.

The time does not count while the member's share is falling.

| Option | Result |
| --- | --- |
| Count a fragment as lost if a later one from its sender came 10 ms earlier. No change of format | **Wrong guess.** The member left after 2.2 s, never at 1,000 sends/s, and the seed still failed: it sends too few entries. Only bursts show reordering, so inbound delays got a busy predecessor demoted in 20 of 20 runs |
| The rule with any request for missing ranges, and the other hops' delay derived from the rotation. No change of format | 0.6 s. With delays in both directions, 8 runs still blamed a healthy daemon, because two hops are slow. With 30% loss on every link, a ring of three reformed 11 times instead of never. It also demoted a member with a shallow queue that shares relieve, hence the exception for a falling share |
| With the fastest hop's delay in the token | Neither failure. With all links full, it fired twice in 20 runs in two of five setups |
| **Chosen:** a request also says whether datagrams were reordered, which a queue never causes | It fired in none of those 100 runs. Detection under load took as long as before |
| Move a lagging leaf to another upstream before suspending it | Not built. A leaf that is itself the cause would delay safe messages for longer |

The times are medians, in seconds. Before, the member stayed in every run.

| Case | Runs that blamed a healthy daemon: before, after | Longest wait: before, after | The member leaves after |
| --- | --- | --- | --- |
| As above | 20, 0 | 5.1, 0.45 | 0.6 |
| 1,000 sends/s | 2, 0 | 0.76, 0.41 | 0.6 |
| 100 sends/s | 0, 0 | 0.50, 0.34 | 1.2, and stays in 3 runs |
| 1 MB/s to every daemon, from another member | 20, 0 | 6.7, 0.41 | 0.6 |
| The leader | 16, 0 | 5.0, 0.47 | 0.6 |
| A ring of three | 16, 0 | 6.5, 0.49 | 0.6 |
| Its leader, whose snapshot is slow too | 13, 0 | 5.5, 1.1 | 1.6 |
| From the member's promotion on | 20, 0 | 4.7, 0.46 | 0.55 |
| Delays up to 30 ms | 5, 0 | 1.1, 0.24 | 1.7 |
| Two members | 15, 0 | 6.6, 1.2 | 1.6 |
| Both directions. The daemon is then suspended | 20, 0 | 6.2, 0.72 | 0.75 |
| Inbound only | 0, 0 | 0.64, 0.62 | Stays |
| A constant 80 ms | 0, 0 | 0.52, 0.52 | Stays |
| A member without leaves | 0, 0 | 0.51, 0.52 | Stays |

The rule fired in none of 360 runs with another cause: random delays or loss on every link, a lossy round trip of 40 ms, 10 ms for each iteration of every event loop, full links everywhere,
delays at one leaf or at all leaves of a member, and a paused leaf.

**Wrong guess:** that only the member is on both paths. The first version needed reordering at only a quarter of the leaves. An independent reading showed that delays at the successor and one leaf,
or in one failure domain, then demoted healthy members in 18 to 20 of 20 runs, with up to 13 reformations. Those five setups now demote none. A member with one leaf stays, with waits of 0.7 s.

The leader of a ring of three demoted a healthy member instead of itself in 3 of 200 runs. Its successor seemed silent, so it probed the others through its own delays.
A member that leaves for loss now starts no such probe: 0 of 200.

### Reordering is not congestion

That rule cannot help if every link reorders, or a leaf's own. A request that reports reordering therefore does not halve the congestion window.
It reports only a datagram that was overtaken before the previous request and arrived after it, so that reordering by microseconds cannot disable congestion control. Each cell is 16 seeds.

| Delays | Runs with a suspension: before, after | Longest wait, s: before, after |
| --- | --- | --- |
| Up to 165 ms on every link | 10, 0 | 7.4, 4.0 |
| Up to 30 ms on every link | 0, 0 | 1.0, 0.50 |
| Up to 165 ms from one member of two | 8, 0 | 4.1, 0.87 |
| Up to 60 ms into three leaves | 14, 0 | 4.2, 0.14 |

Reporting any reordering gave 3.8, 0.50, 0.78 and 0.14 s. On links that were both overloaded and reordering, in seven setups, the dropped bytes rose by 0 to 20%, and no daemon was blamed.

This change alone also fixes seed 8455067, and the first case of the table above. The rule is still needed: at 12,000 sends/s the member would stay, and 44,000 sends were refused instead of 2,800.
With delays up to 30 ms its leaves now keep up, so it stays, and the longest wait is 0.23 s.

## Limits

- Detection needs traffic: four samples within 4 s.
- In a ring of two, a loss cannot be attributed. Nor can random delays.
- With inbound delays at the leader, 1 of 200 runs demoted a healthy member, and none before. No member had reported itself in it, and it was not traced.
- A ring of three without a ready leaf, or with a slow member, still shrinks to two, and then tolerates no failure.
