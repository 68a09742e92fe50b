# 2261: the restart of a zone delays the other zones for seconds (partly fixed)

**Found by** the benchmark on 400 hosts of 2 cores. A review of the design (a model) named three causes.

**Symptom.** 133 daemons crashed under the full load, and restarted 4 or 8 s later. The other zones' messages then waited for up to 3.7 and 5.0 s, against a target of 2 s. Nothing was refused or lost.

## Causes and changes

| Cause | Change | Test, which fails without it |
| --- | --- | --- |
| Each admission restarts the round of every unreleased safe message | Admissions wait for one release, as resumptions did. Both use `ActivationHold` | `zone_restart::series_of_admissions_…`: 3.0 s became 1.2, with a round of 0.4 s |
| So one daemon that restarts every 60 ms stopped all safe messages | The same | `zone_restart::daemon_that_restarts_in_a_loop_…`: 6.6 s, which was the whole loop, became 1.5 |
| Each restart removed its predecessor's clients in its own views, an estimated 3 million deliveries within 0.2 s. All joins followed at once | Suspended daemons divide one first step, and the remainders form one paced departure. Version 9 | `suspended_daemons_that_restart_together_…` |
| The returned zone had only leaves, so each of its three members needed a snapshot and a reformation. No follower was added meanwhile | Followers come first, for at most 3 s. One reformation promotes several of them | `zone_restart::restarted_zone_gets_followers_…` and `respread_waits_only_briefly_…` |
| Each reformation ended the transfers to new followers, and discarded all ping samples | In a planned one, followers keep their samples, and from version 9 the transfers continue if the leader stays | `zone_restart::transfer_to_a_new_follower_…`. The samples have no test |

- **The hold is at each upstream,** because any replica writes admissions. It ends at the next release, even if another upstream's batch has already restarted the round. Otherwise a follower, which applies the log later than a member, could miss every gap.
- **The next ring travels in the transfer.** A learner that has missed the decision can hold an entry which the cut has discarded, and the next checkpoint would make it apply that.
- **Unreleased payloads** got no limit of their own. By reading, while an active daemon lacks one, its item counts toward the replicas' memory and so slows the senders. Only a restarted round keeps a payload beyond that, and the hold ends a series of those.

## Results

The table is from the host model, with one run each: `measured`, 400 hosts, 150,000 sends/s, labels, and an outage of 4 s. Its restarted clients join again, but do not resume.

| Build | Longest wait after the restart, ms | Reformations after it |
| --- | --- | --- |
| f3dab886 | 1,114 | 3 |
| With the hold and the changes to the roles | 868 | 2 |
| And the merged departures | 452 | 2 |
| 04f65760, which also has the [window of joins](bug-3302-restart-of-many-clients.md) and other changes | 410 | 2 |

The hold and the order of the roles were not measured separately at this size. On `bursts`, with an outage of 6 s and the third row's build, the wait was 1,084 ms, while one follower with steal time lagged until its demotion.
The crash itself costs 1.1 s in every row, because four detections follow each other.

**On 400 real hosts,** 8b753b12 ran once with resuming clients and an outage of 8 s. The check passed, nothing was refused, and no resumption expired.
The highest p99 of one second after the restart was 1.04 s for agreed and 1.35 s for safe messages, against 4.3 s before, and it stayed above 0.5 s for 9 s. The ring still took three reformations, with one new member each.
The report's longest wait is 18 s. On one host, the waits of that size all began at the crash, so they are probably those of messages that restarted clients sent again after their replays. So the longest wait among the other zones alone is not known, and the target of 2 s is not shown.

**Cost.** The restarted daemons accept clients only once their predecessors have left all groups. That takes up to about 2.3 s for 53,000 memberships, and each logs it as a fault meanwhile. The full rate returns 3 s after the restart, instead of 1 s.
A daemon whose remainder merges into a very long departure waits for that too. A ring in which one domain has the majority can stay so for 3 s longer. An admission can wait for one safe round.

## What remains

**The refill during the outage is slow.** On `bursts`, 11 of the 33 missing followers arrived in 5 s. Each snapshot has the items that the suspended zone retains, so it grew from 5 MB by about 4.5 MB/s, to 27 MB. The leader sends every one, at about 45 MB/s.
The count therefore grows only with the logarithm of the time. After the restart has freed the items, 3 or 4 followers arrive per second. Snapshots from several members would cure that, and were not built.

**Joins can still fill the recipients' CPU time.** The expected failure `modeled_faults::restart_of_a_zone_delays_the_other_zones_by_under_2_s` has 48 hosts whose deliveries cost 65 times the fitted value.
The views of the joins alone take about 1.9 s on each host, and flow control then slows all senders alike.

| Attempt | Longest waits of six seeds, s | Verdict |
| --- | --- | --- |
| The changes above | 2.2 to 2.9 | |
| With the window of joins | 1.7 to 2.6 | The present state |
| That window shrinks while a join takes over 100 ms | 0.8 to 1.9 | Not kept. The delay included the wait for the window, which so stayed at one join, and the zone had not rejoined after 5 s. A restarted daemon has no undisturbed round trip to compare with, and a fixed limit would slow every join on a distant ring |
| Equal shares in the intake, on an earlier build and with four seeds | 1.5 to 2.2, against 1.2 to 2.7 | No gain |

**A budget for the leader's CPU time** was tried: transfers to followers paused while the leader had unapplied entries. On 100 modeled hosts with round trips of 0.3 ms, two seeds gave results identical to those without it, so it was dropped. The limit of 128 KiB in flight remains the only budget.

## The wait of 5.1 s in a deploy

3,000 resuming clients restarted after 5 s on 400 real hosts. In the model, after an absence of 2 s, the other clients wait for at most 0.3 s, and the replays take a median of 2.1 s and at most 2.5.
A client's requests wait for its own replay, which a follower serves at about the rate at which it has recorded. So the wait is probably the restarted clients' own, and about as long as their absence. That was not changed.

[The last comparison](where-the-time-goes.md#the-comparison-with-19671fec) has both builds on the same 400 hosts. It misses the target of 2 s.
