# Roles on the best hosts

## Problem

Every message passes nine ring members in series and about six followers, and every safe message waits for all followers. The roles went to arbitrary hosts, and moved only once a replica was far later than the others.
On 400 virtual hosts, a probe in C had a p99 of 110 to 127 ms with its roles on any hosts, and 56 to 60 ms with them on the hosts that had least steal time minutes earlier.
The [score of pings](one-detector.md) could not find those hosts: a leaf sends none, and a host that is merely half as fast is not late.

## The inputs

A leaf has to be compared with a follower that has seven times its work. So the question for each input was whether a role changes it.

| Input | Depends on the role? | Decision |
| --- | --- | --- |
| Steal time for each second | Yes: 0.06 cores on a leaf and 0.26 on a follower | Not used as it is |
| Steal time divided by busy time | Yes, in the other direction: 0.3 and 0.2, and on other hosts 0.1 cores of steal with nearly no work | The first version. An idle host would have had the worst score |
| Steal time divided by the busy time plus 0.2 cores | Hardly: 0.15 and 0.17 on the first hosts, and about 0.45 and 0.4 on the others | Chosen. The constant is fitted to those four rough figures |
| The totals since the boot | | Count as 2 s of work, so the first choice has a basis |
| The time for a fixed computation | No | Chosen, as the fastest of four runs of 5 µs. The daemon's CPU time for each message would be more to the point, but a leaf has no comparable work |
| Run-queue delay, stalls of the event loop | Yes | Only the part above twice the role's median counts |
| Pings | Only replicas have them. 1,250 bytes to three peers every 10 ms would cost a leaf more than its stream | A replica's excess counts, and a former one keeps it for minutes |

Dividing every input by its role's median was rejected on paper. After a selection the followers' median is better by construction, and the division would hide that: the worst follower would always look worse than the best leaf.

A stall of length d in each period T delays a random input by d²/2T, so squares weigh the peaks without a threshold. The median of eight seconds counts, because a new follower's first page faults stall it for up to 350 ms, and its successor would have them too.
The weight of 2 for steal time is a guess. No run on real hosts has compared it with the speed.

## What remains of the rule for slow replicas

The plan was one rule. But a lossy member must leave within a second and without a successor, while a slow host should keep its role until a better one has a snapshot, and for ever if there is none.
So the pings' threshold still takes a role at once. The choice among candidates, the exchanges and the weak followers all use the one score, of which the pings are a part.

## Stability

With 400 noisy scores, the worst follower is nearly always some factor worse than the best leaf, so a fixed hysteresis either does nothing or never stops. Each exchange therefore raises the required gain, and that fades over five minutes.
In `exchanges_subside_if_the_speeds_keep_changing`, another third of the hosts is 1.6 times as fast every 15 s, and the exchanges end after the second change.

The request to demote the surplus is repeated until it is applied. The scores are frozen meanwhile, or two requests could name different followers.

## Spread

Without labels, an exact spread tolerates every minority zone, and leaves no choice for the first, the middle and the last member ([2001](bug-2001-ring-in-one-zone.md)).
An exchange may use the margin of a replacement, but only while 45% of the hosts remain tolerated. The margin alone would let a cluster of 12 hosts give up a zone of a third for speed.

## Weak followers

**Wrong guess:** that shedding leaves is harmless, so it can start early. The first version did it at half of the pings' threshold, for up to a quarter of the followers.
Near saturation (`measured`, 150,000 sends/s, the data path of 0.2.0) that limit was reached within 6 s, the median follower then sent 438 Mbit/s instead of about 330, and 9 were demoted as slow. It now needs the whole threshold, and takes an eighth at most.

**Tried and dropped:** no demotion of a follower that sends at least the median while the cluster is overloaded. With equal links at twice their capacity it raised the mean rate of three seeds from 1,262, 1,577 and 1,616 to 1,321, 1,613 and 1,613 sends/s.
But flow control slows a cluster to the rate of its weak uplinks, where those followers send the median too, so by that reasoning they would keep their roles.

With `--weak-uplinks 0.25`, one demotion in each token timeout left the p99 above 1 s after 6 s. Slow followers now leave together: the rate was full after 2.3 s, and the p99 was 134 to 370 ms after 4.5 s. That run preceded the changes below, which delay the demotion of a marginal follower by 2 s.
A follower whose best peer is late too waits for the others. No test fails without that exception: a run showed one such healthy follower among 17.

The demotion also came before the relief could show in the pings, which span 0.7 s. A follower with a delay below 12.5 ms now has 1 s.

## Results

All in the simulator: `load --few-groups` on `measured`, 400 hosts, 150,000 sends/s, seed 1. The model's hosts keep their speeds and rates of stalls, which flatters any selection. Latencies are p50 / p99 in ms.

| One build, with paced batches and 75 replicas, 1 + 1 s | Ordered | Agreed | Safe | Busiest follower's daemon, cores |
| --- | --- | --- | --- | --- |
| Without samples, so all scores are equal | 143,000 | 192 / 721 | 526 / 923 | 0.74 |
| With scores | All | 61 / 121 | 139 / 192 | 0.54 |

With 100 replicas and `cpu.pausing_share=0.1`, the others' p99 in quarters of a second was 117 to 223 ms for the first 3.5 s, and 99 to 124 ms from 5 s on, which is that of a run without pauses. 7 followers left as slow and 11 in exchanges, the last after 5 s. No role moved in the remaining 6 s.

A member was first exchanged for a gain of 1.3. That put a reformation into most runs, to replace a score of 95 with one of 67. It now needs 1.5.

410 random runs of `campaign`, with its faults and its operations, passed with a temporary change that drew new speeds every second and allowed a step every 100 ms at a gain of 1.05.

## On 400 real hosts

One run of 20 s at 150,000 sends/s with 100 replicas, from the daemons' logs and a sample of `/proc/stat` each second. Steal time is in cores.

| Role | Steal time: median, 90th percentile | Busy cores |
| --- | --- | --- |
| Ring member | 0.01, 0.12 | 1.2 |
| Follower | 0.07, 0.21 | 1.3 |
| Leaf | 0.14, 0.76 | 0.25 |

So the selection works, and the past predicts well: the rank correlation of a leaf's steal ratio under load was 0.78 with that before the load, and 0.64 with its total since the boot. The fixed computation took 3.2 to 4.1 µs on eight tenths of the replicas, so steal time matters more than speed there.

But the roles never settled: about 50 demotions and 5 reformations in 30 s. The model had shown none of the causes.

| Seen | Cause | Change |
| --- | --- | --- |
| 4 members and about 10 followers with little steal time were exchanged | Their own work stalled the event loop, for a `stall_us` of 800 to 3,000 | The first 1,500 do not count, and the median second counts instead of the third worst. Under load the gains are 1.5 and 1.8. Lateness counts above the threshold, and not above half of it |
| 11 followers were slow, at 1.0 to 1.7 times the threshold. Two had much steal time, and three had been followers for a second | A delay above 12.5 ms demoted at once, and the threshold was about that | Below twice the threshold, a follower has the 2 s of a member |
| 7 good followers were demoted as lagging during the initial joins | Probably the relief of weak relays, which moved their feeds. On these hosts the first packet to a new peer can take seconds. The logs do not show this | A weak relay keeps its feeds. No follower becomes weak in an overload, and new followers take no leaves from others once there are clients |
| The leader sent 555 Mbit/s, and the other members 285 | Snapshots | Those for followers have 128 KiB in flight instead of 1 MiB |

**Wrong guess:** that moving a leaf or a feed is cheap. These changes have run only in the simulator, with 100 replicas, seed 3 and one measured second:

| Hosts | Warm-up | Ordered | Agreed | Safe | Role changes |
| --- | --- | --- | --- | --- | --- |
| Undisturbed | 3 s | All | 45 / 87 | 107 / 150 | 2 exchanges |
| A tenth pause for 50 ms every 300 ms, and only the others count | 10 s | All | 47 / 108 | 133 / 180 | 10 exchanges |
| A quarter have uplinks of 250 Mbit/s | 5 s | All | 49 / 99 | 118 / 187 | 26 slow followers and 2 members |
