# 2260: a cluster recovers slowly from many weak uplinks (open)

**Symptom.** A quarter of 400 hosts have uplinks of 250 Mbit/s, which is less than a ring member or most followers send at 150,000 sends/s. Nothing is refused or lost, but on busy hosts the backlog still grows after 6 s.

```sh
target/simulation/examples/load --few-groups --weak-uplinks 0.25 --warmup-s 0 --duration-s 6 --drain-s 0 --timeline
```

| Preset, seed, build | At least 150,000 sends/s from | Lowest half second | Longest wait, s | Members replaced |
| --- | --- | --- | --- | --- |
| `cloud`, 1, a83a7a23 | 1 s. The backlog has drained at 3 s | 125,000 | 1.3 | 2 |
| `measured`, 1, b6e31d40 | 3 s, except for one half second | 118,000 | 3.2 | 2 |
| `measured`, 1, a83a7a23 | Not in 6.5 s | 45,000 | 3.5 | 4 |
| `measured`, 2, a83a7a23 | Not in 6 s | 102,000 | 3.6 | 4 |
| `measured`, 1, 4f314a54 | Not in 6 s | 109,000 in a whole second | Over 1.2 | 2 |

No real hosts were shaped. The expected failure `modeled_faults::cluster_recovers_from_a_quarter_of_weak_uplinks_within_5_s` has 48 hosts.
It needs healthy links with little headroom: with links of 2 Gbit/s, all of 12 runs with a ring of 5 had drained within 4 s.

**Cause.** Only a role shows that an uplink is weak, so a quarter of the successors are weak too, and members are replaced one after another at intervals of about 1 s. The ordering takes over 290 ms meanwhile.
By reading, each reformation also ends the transfers to new followers, and the limit of a sixth then keeps the remaining slow followers in their roles. Whether the difference between the builds is chance was not traced.

Two rules let a few lagging daemons slow all senders in these runs.

| Rule | Evidence | State |
| --- | --- | --- |
| The memory for active daemons | `retained_items` held for 5% of one run | [Fixed](faults-at-full-load.md#memory). The table precedes that fix |
| A stream with a full window counts as a flood's recipient | In the half second of 45,000, `cluster_backlog` held while one replica had `stream_backlog`. Its own uplink was the likely cause | Open. A flood makes its recipient's upstream late too, so that does not tell the two apart |

A trace of the scores in `measured` with seed 1 showed why the members take so long.

- The median score is 6 to 8 ms, so the cluster counts as saturated, and a member that sends the median rate is excused up to about 41 ms. The ring's flow control holds a weak member's queue at 25 to 40 ms.
- Four members are replaced in turn. Each reformation discards all ping samples and ends the transfers, so the followers fell from 91 to 76.

| Attempt, one run each | Thousands of sends/s in each half second from 3 s | Result |
| --- | --- | --- |
| No excuse for a replica above three medians, unless it sends 1.5 times the median rate | 107, 130, 209, 145, 140, 214 | The first member leaves at 2.4 instead of 3.1 s |
| All late members leave together, and followers keep their samples in a planned reformation | 115, 150, 146, 138, 129 | No gain: the other weak members are still below the threshold |
| Both | 130, 120, 230, 177, 166 | The last weak member leaves at 4.7 s. Messages still wait for 3.4 s |

None was kept. On real hosts with steal time the median is as high, and the excuse probably prevents reformations without a fault there.

**With the [demotion budget](demotion-budget.md)** and transfers that outlast a reformation, it is still open. Each reformation also restarted the 2 s for which a burst excuses every queue. After a slow member's replacement, that period now continues.
These are single runs of `measured` on 400 hosts, and none refused a send.

| Seed | The period | Members replaced at, s | Over 150,000 sends/s on average from | Longest wait, s |
| --- | --- | --- | --- | --- |
| 1 | Restarts | 3.1, 6.9 | 6.5 s | 2.9 |
| 1 | Continues | 3.1, 4.1 | 3.5 s | 2.8 |
| 2 | Continues | 3.5, 4.5, 5.9 | 5 s | 3.5 |
| 3 | Continues | 3.0, 5.2, 6.5, 7.7 | 5 s, with swings from 122,000 to 190,000. Two daemons were suspended for a missing payload at 7.7 s, which was not traced | 3.4 |

No run had drained its backlog at its end, after 6 to 8 s. The weak members remain the bottleneck: the first leaves after 3 s, the others one at a time, and a successor can be weak too.
A later build did not repeat the suspensions of seed 3: it replaced members at 3.2, 4.2 and 5.3 s, and messages waited for under 0.2 s at 7 s. A trace of its fetches showed waits of 0.2 to 0.3 s, mostly for a push that was still queued on a holder's link. The suspension comes at 0.5 s.
The unit test `burst_ends_after_2_s_although_a_slow_member_is_replaced` covers the detector's part of that change, and no test the planner's.

| Attempt with seed 1 | Result |
| --- | --- |
| The rule for late followers also acts in an overload | Identical: it never fired |
| A member is slow if all of its feeds have 50 ms more queue than the median for 0.4 s | Identical. The ordering comes in bursts, so a feed's queue is often empty when an acknowledgement arrives |

**Not tried.** A relay as a member's first successor, because it has shown the higher rate.

**On 400 real hosts** it is worse than in the model: [no recovery within 20 s](where-the-time-goes.md#the-last-check). That cap also limited the downlinks.
