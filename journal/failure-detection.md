# When silence means failure

[Late leaves](late-leaves.md) has since replaced the rules for lagging leaves and most of the allowances below.

## Problem

The starting design suspends any daemon that is silent for 100 ms, on the ground that a false suspicion costs little. On a CPU-starved machine that was wrong.
One run of `torvane.toml` had 963 suspensions, lost its quorum, and ended with a `no_quorum` notice for all 60,000 clients, without any injected fault.

A suspension delivers a view to every member of every group that has a member on the daemon: about 35,000 deliveries in the main job, and as many again at the resumption.
That load starves further daemons. Suspended daemons also cause no backpressure, and a daemon could only resume with a lag that no daemon then achieved.

## Options

| Option | Verdict |
| --- | --- |
| A longer `suspicion_timeout` | It delays every real failure, and only moves the threshold |
| No suspensions while many daemons are silent | A partition or a lost rack would block safe messages |
| A limit that follows the daemons that do answer | Chosen |

The token sums each daemon's longest acknowledgement delay of the last second. The silence limit is 4 times the mean, between 1 and 10 times `suspicion_timeout`.
Dead daemons do not answer, so they do not raise it. At the main job's load the mean is 10 to 20 ms, and the limit stays at 100 ms. A factor of 6 lengthened detection to 130 ms there. The ring's token timeout and the lag that allows a resumption use the same limit.

Two further changes went in with it, so their gains were not measured separately:

- Daemons that change state in one token visit share one view per group.
- A join, leave or disconnect counts against the ring's window by the views that it causes. A 1 MiB window had admitted 15,000 joins at once.

Since then, runs at 2 to 4 times the sustainable rate have had no suspension. The exception is an experiment with ring members under `SCHED_FIFO`, which starved leaves for 300 ms: 31 to 66 suspensions, without a loss of quorum.

## A leaf that receives nothing

It keeps retransmitting its records, so it was never silent, and delayed safe messages for three times as long. Silence now also counts from the oldest data that the leaf has neither
acknowledged nor requested again. The simulated wait fell from 301 to 102 ms, and from 433 to 231 ms for a minority that can only send.

### Behind the upstream's own queue

That rule suspended healthy leaves on real hosts, four times in 150 s of concentrated faults. Each had been heard within 19 ms. Its data waited 100 ms in the queue of a leader that was sending a snapshot over a full link.
Each had lagged by 119 to 288 ms before its silence began, whereas a healthy leaf that is cut off has not. That earlier lag, up to 200 ms, no longer counts as silence.

The leader also retransmitted 9,000 to 16,000 datagrams/s, mostly duplicates, because a leaf repeats its request every 20 ms. On a queueing path, a repeated request without progress now gets one segment.
Together, the two changes cut the retransmissions to 1,000 to 3,000/s, and the false suspensions only from 4 to 2.

The remaining ones had no earlier lag. A bare probe showed that one pair of hosts stalled for 0.15 to 0.35 s at once, and in all 10 logged cases the leaf had been heard within 20 ms.

| A leaf that is still heard gets another 400 ms | Result |
| --- | --- |
| On a learner's host | Not built. The leader's own queue delays other hosts too |
| While the ring has a learner | A wrong guess: the next run had a case without one, 1.5 s after 40 leaves had resumed |
| Always | Not built. Every leaf that receives nothing would delay safe messages for 0.5 s |
| While the ring has a learner, or for 3 s after one of the upstream's leaves acknowledged late | Chosen. Only answers can set it, so a leaf that receives nothing cannot |
| Also for 3 s after 512 KiB of records waited for the token | Added after two leaves were suspended 0.19 s after a promotion, when every origin resubmits its backlog. On 20 hosts at 77,000 sends/s this is nearly always |

A learner's repair timeout also grows while it gets duplicate answers. [The independent check](independent-check.md) has the runs.

## A moved leaf's new path

In 2 of 212 promotions on real hosts, the path from some leaves to the new member stalled for 0.2 s, with a TCP timeout in the tunnel, and the leaves were suspended. They had answered once, which ended the allowance
for a first contact. A daemon also lost that allowance for good with its first suspension.

| Option | Result |
| --- | --- |
| A leaf's first window of 16 KiB instead of 64 | Not built. That the leaves' bursts cause the stall is only inferred |
| 2.5 times the silence limit for the first 0.6 s of every stream that has been answered | A demoted member with a bad link then delayed a message for 1.003 s in the simulator, above the test's 1 s |
| The same, and until the first answer, unless a token timeout or the daemon's own demotion caused the move | Chosen |

## A leaf that loses only large datagrams

A second reader found both defects in the simulator.

| Direction | Defect | Change |
| --- | --- | --- |
| To the leaf, from every member | A new stream's checkpoints are recent, so each new upstream resumed the leaf or reported progress. It was removed after 20.8 s, and not within 90 s under a light load | The leaf must have passed a checkpoint. Removal takes 10.3 s |
| From the leaf, to one member | Its acknowledgements were progress, so no other member took it over. It stayed suspended for all 35 s | The upstream stops reporting them. A new upstream does not resume it after 5 unanswered requests for records |

## A leaf that catches up slowly

A suspended leaf without an ordered acknowledgement for about 0.25 s gets another upstream, which starts again at the last one. But a stream translates bytes into a position only at checkpoints,
and a catch-up step of up to 4 MiB has one. A leaf that needed longer than that for a step therefore received the same bytes from one member after another, until `removal_timeout` disconnected its clients.
The campaigns could not find this, because a fault on a daemon's link explains any disconnect there.

Each cell is the number of 32 simulated runs in which the leaf was removed. It had been cut off for 1 s, and then lost inbound datagrams for 15 s.

| Option | 6% loss, round trip of 40 ms | 15%, 40 ms | 30%, 10 ms | 25%, 40 ms, messages of up to 1 MiB |
| --- | --- | --- | --- | --- |
| Before | 12 | 26 | 15 | 32 |
| A checkpoint after every 32 KiB of a step | 0 | 0 | 0 | 21 |
| **Chosen:** the upstream repeats the position after every 32 KiB that the leaf has received | 0 | 0 | 0 | 0 |
| Both | 0 | 0 | 0 | 0 |

In the third case, the median time until the leaf was active fell from 4.8 to 0.75 s. In the second and fourth, it does not catch up while the loss lasts.
Such a leaf stays suspended and delivers late, until its path recovers or it reaches the retention limit.

An independent reading then found three regressions and two older defects, with scripted schedules.

| Finding | Cause | Outcome |
| --- | --- | --- |
| A leaf whose path worked for 0.4 s of each second never advanced, and was never removed | The same bytes from each upstream counted as progress | An attachment that begins `removal_timeout` after the position last advanced removes it: 32 of 32 runs |
| A leaf stayed on an upstream with a lossy path, for 7 s instead of 2.1 | Slow progress prevented the move | With the first upstream, only the position counts: 1.8 s. Moving after every 2 s also helped, but tripled the wait of a leaf whose own link is lossy |
| A leaf that cannot catch up enlarges the archive, and so the snapshot. At 96 Mbit/s a promotion took 12 s instead of 0.9 | Its removal had limited the archive by accident | Left: P10.2 requires its retention. A transfer expires after 30 s, so a full archive needs about 75 Mbit/s |
| A leaf with an uplink of 8 Mbit/s was removed after a partition of 1 s, in 29 of 32 runs | A new stream's reorder delay of 0.5 ms was below the spacing of the datagrams, and spurious requests filled the uplink | 3 ms until the first sample: none of 32, and waits of 1.3 s. Limiting repetitions instead stalled a leaf with 40% loss for 20 s |
| With members' links of 16 Mbit/s, one message of 1 MiB caused waits over 20 s in 25 of 32 runs, and rarely `no_quorum` | Probably ring repair, which repeats requests every 20 ms behind a queue of 750 ms | **Not fixed.** Neither a byte limit nor a backoff helped. At 32 Mbit/s the longest wait is 7.5 s, and at 96 Mbit/s with 100 daemons 2.3 s |

A second reading found the same trap with a later upstream whose path is lossy: 5 of 16 runs reached a retention limit of 32 MiB, against 1 before these changes.
A daemon that has not caught up after 12 stall timeouts, about 3 to 5 s, therefore moves just after its next advance. None of the 16 runs then removed it. That rule has no test of its own.

The rule for the first upstream at first also moved a current daemon of an idle cluster, whose position cannot advance. `promotion_backoff_expires_while_a_daemon_is_healthy` detected that.

## A member's own stall

On real hosts, a leaf that received nothing was suspended only after 1.3 s, as lagging. Every member had kept 82 MB for it, and copied all of that into its archive in one call.
One member, on a new virtual machine, was then excluded by a token timeout, although its host showed no delay. That the copy stalled it is inferred. Items are now released 1 MiB at a time.

## Probes of an overloaded upstream

On 400 one-core hosts, a cold start with 60,000 immediate joins left one member with 399 leaves. It received 13,700 full datagrams/s and ordered nothing: each leaf repeated its last segment every 20 ms,
at a round trip of 900 ms. A leaf's interval may now grow to its mean round trip or a quarter of the unanswered time, up to 500 ms. The simulator counted 4,746 probes from 20 leaves in 5 s before that.
An upstream's interval stays at 20 ms, since it decides on suspensions.

## Heartbeats

They are nearly the whole cost of an idle cluster: about 110 us at the leaf and 60 us at its upstream, on a virtual machine. Each figure is one run of 400 daemons, and the machine's speed varied between them.

| Interval | Cores | An idle leaf's failure is suspected after at most |
| --- | --- | --- |
| 30 ms | 1.4 | 100 ms |
| 60 ms | 1.2 | 125 ms |
| 80 ms (chosen) | 0.62 | 150 ms |

A leaf still has 75 ms to answer a heartbeat. No message waits longer, because data that is sent to the leaf starts the full timeout at once. Only the `suspended` view of an idle daemon comes later.

## A daemon's own pauses

The node subtracts from its clock any time by which it is called later than it asked, beyond 10 ms. No timer therefore needs its own check for a pause.

## The ring has no heartbeats

A member times out when it has seen no hop of the token for the silence limit plus three rotations. An idle token rotates every 25 ms for that purpose.
Probing each successor would detect a failure sooner in a flat ring, but needs a second mechanism, and gains nothing in a ring of 9.

## Long round trips

An independent reading found that a ring with round trips over 35 ms never reformed after a crash, so that all clients got `no_quorum`. The random schedules had not shown that.
A token is retransmitted after at most 20 ms, and a retransmitted one gives no round-trip sample. The members thus kept the initial estimate of 1 ms, and each pre-vote expired after 35 ms.

| Option | Assessment |
| --- | --- |
| Sample retransmitted tokens too | Not built: one pause or loss would slow the next reformation |
| Derive the timeouts from the rotation time | Not built: that estimate needs about ten rotations, and would change every overloaded ring |
| **Chosen:** an attempt that expires after a late grant adds 10 ms to the epoch's retry interval, up to 200 ms | It has no effect until an attempt has failed in that way. Rings of 3 to 9 reform at 40 to 120 ms, in all 36 runs of the test |

In a second reading, 648 runs with crashes, pauses, partitions, stops and loss at 40 to 80 ms blamed no healthy daemon. A crash stalls the ring for about 1 s at 40 ms, and 3 to 4 s at 100.
At 100 ms, 11 of 216 runs demoted a healthy member, because the loss probe ended before its replies came. With a longer wait, none did.
At 110 and 120 ms, a healthy leaf is still suspended for about 1 s in a third of the runs, so the guarantees limit the round trip to `suspicion_timeout`.
The schedule of `broken_link_on_a_ring_with_long_round_trips_demotes_only_the_successor` fails in all 128 seeds without the longer wait, and in none with it.
