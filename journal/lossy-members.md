# Finding a lossy ring member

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

## Limits

- Detection needs traffic: four samples within 4 s.
- In a ring of two, a loss cannot be attributed.
- A ring of three without a ready leaf, or with a slow member, still shrinks to two, and then tolerates no failure.
