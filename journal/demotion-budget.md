# One budget for demotions, and an early rule for late followers

## Problem

On 400 virtual hosts, some follower loses over half of its cores 9 to 13 times a minute, and every safe message waits until its demotion. That is [the safe p99](where-the-time-goes.md#the-last-check) of 352 to 477 ms.
A window of pings needs 0.3 to 0.5 s to show it. A lower lag limit in the feeders had caused over 100 demotions in one run, because only the demotions as `slow` had a limit, and each moves load to the next follower.

## The model

No preset had such a jump. `bursts` adds one to `contended`: once in 6 minutes, a host's work takes 2.5 to 4 times as long, for 10 to 30 s, with a rise of up to 1 s. A real follower needs 1.3 cores and gets 0.8, which is within that range.
**A first guess** of 1.75 to 2.5 times gave waits of only 260 ms, because the model's followers need 1.1 cores, and less in longer batches.

| Size | Options of `load --preset bursts` |
| --- | --- |
| 100 hosts, with about the load of a real follower, and 15 jumps of followers a minute | `--few-groups --hosts 100 --replicas 28 --ring-size 3 --rate 60000 --set client_count=15000 --set membership_change_rate=750 --host-set cpu.burst_gap_s=100 --host-set cpu.burst_duration_s=6 --warmup-s 2 --duration-s 20` |
| 48 hosts, for 5 s | Those of `modeled_faults::run_with_steal_time` |

Before the change, seeds 11 to 13 on 100 hosts had a safe p99 of 193, 331 and 396 ms. The rule's margin of 25 ms and its period of 40 ms were chosen on those seeds.

## Decision

- **The budget** has the invariant at the top of `demotion_budget.rs`. It replaces the planner's own pending request and its retry timer, and the limit of a sixth is now one of its conditions. The feeders' requests pass it too.
- **The early rule** runs on the leader, and reads only the acknowledgements in the log. So no format changes, and it works at protocol version 8. A feeder with a lower limit would have sent its requests to a leader without a budget during an upgrade.
- **Failures need no grant.** The reasons in a request cannot tell them apart, so the feeder writes that record itself.

## Gains

Safe p99 in ms, with one build and a switch for the early rule. Ring members have no bursts. The budget by itself changes nothing here, because the jumps come one at a time.

| Hosts | Seeds | Without the rule | With it |
| --- | --- | --- | --- |
| 100, before the safe offers, and before the last three corrections below | 12, 13 | 329, 258 | 187, 146 |
| 48, with the safe offers | 2 to 7 | 520, 443, 470, 730, 407, 579 | 190, 124, 409, 239, 145, 168 |

On 100 hosts, the agreed p99 fell from 99 and 68 to 73 and 64, and the longest wait from 671 and 545 to 390 and 277. Both variants demoted as many followers as had a jump.

**On 100 real hosts it showed no gain,** in one run each of the first of those builds. Eight hosts lost 60% of their cores for 5 s each.

| The rule | Agreed p99 | Safe p99 | Demotions as slow | Ring members replaced |
| --- | --- | --- | --- | --- |
| Only logs | 89 | 222 | 4 | Yes |
| Acts | 84 | 272 | 15 | Yes |
| Acts, without that competing load | 71 | 220 | 6 | No |

The last two runs had 24 such demotions with their warm-ups. In 22, the host had the competing load, or at least 0.6 cores of steal time in that second or the next. The other two had 0.24 and 0.35, and were probably needless.
In the first run, the rule's trace fired once. So those runs differ in their jumps, and do not compare the variants.

**On 400 real hosts,** one checked pair compared the build with this rule and the safe offers against 19671fec. The safe p99 was 261 instead of 696 ms, and the agreed one 108 instead of 98.

- 15 followers were demoted as slow, instead of 7. Eleven had at least 0.45 cores of steal time. One of the others was 0.6 s old, so a new follower is now exempt for 1.3 s.
- The agreed latency rose in the ordering alone, whose commit took 5.8 / 21 instead of 4.7 / 13 ms. The leader sent about twice as many snapshots, and its host also had 0.14 instead of 0.05 cores of steal time. The pair cannot tell which was the cause.

Later, with nearly twice the steal time, a run without the rule had 124 / 492 ms at the p99, and 4 demotions. One with the rule had 124 / 360 and 10, but also 150 replicas. Both replaced a member and so failed the checker. No run on real hosts has the rule as its only difference, together with equal jumps.

**In an overload** of the 100 modeled hosts, at 170,000 sends/s for 4 s and without bursts, seeds 21 and 22 had 2 and 1 demotions as slow, and no violation. Before these changes, seed 22 had none. Whether the pings or the early rule caused them was not traced.

## Failed attempts

| Attempt | Result |
| --- | --- |
| A margin of 40 ms for 60 ms | With bursts on members too, seeds 11 to 13 had 142, 275 and 262. The pings were still first in half of the jumps |
| 20 ms for 30 ms | 130, 336 and 501. The members' bursts dominate the last two, which is why the comparison above omits them |
| Comparing an acknowledgement's delay with the others' present lag | With sparse traffic the lag is zero while acknowledgements are deferred, so healthy followers were late. Each side now uses the estimate that favors the follower |
| A relay explains as much as its own queue | Its follower's entries and acknowledgements both pass that queue. Two tests demoted a healthy follower |
| Demoting every late follower | Not seen to fail. A follower can wait for another's pushes, so only the latest one is demoted |
| Only the acknowledgements excuse a follower | A member with a full link delayed one of its followers at a time. The feeder's pings now count too |
| Asking a demoted holder last in a fetch | Identical results in two runs, probably because a late follower is already bypassed as a backup. Not kept |

## Costs, and what remains

- An early demotion has the reason `slow`, without a `SlowReplica` event. The host gets no follower's role for 16 to 32 s, even if its queue would have ended by itself.
- A slow new follower keeps its role for 1.3 s, unless it is lossy or lags by 0.5 s. The leader scans all daemons at each visit of the token, which was not timed.
- In the traced jumps, the waits rise by a further 40 to 110 ms after the demotion, and are normal 150 to 200 ms after it. The moved leaves fetch their backlog and resubmit their messages, and the former follower reads its own queue. None of that was shortened.
- A ring member's jump still costs about 2 s of higher latency and a reformation ([bug 2367](bug-2367-roles-move-without-a-fault.md)).

## Three defects that a review of the code (a model) found

| Defect | Fix | Test |
| --- | --- | --- |
| A new leader cleared the weak followers, because only its predecessor knew when they had been weak | It starts their lifetime again | `weak_follower_gets_no_leaves_from_a_new_leader` |
| A waiting demotion discarded one with another reason | The reason is part of the comparison | `waiting_demotion_discards_only_one_with_the_same_reason` |
| A follower without any report in an epoch was never slow | A missing first report counts like a missing later one | `follower_whose_reports_never_reach_a_new_leader_is_demoted` |
