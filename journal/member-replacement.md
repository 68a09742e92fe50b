# Replacing a ring member

## Problem

In a 30-minute run on 20 hosts, replacing a member took 10 to 16 s several times, sends were refused for seconds, and one daemon reached 354 MiB.
A repetition at 49,000 sends/s, a log of 35 MB/s, showed one cause for all three. The leader sent each learner the snapshot and then the whole log, over one channel.

- A member already sends about twice the log's rate. With three learners the leader sent 1.9 to 2.5 Gbit/s, against 0.9 to 1.1 for the others, and throttled the ring.
- A channel's window of 1 MiB at a round trip of 25 ms is 40 MB/s, so even one learner barely gained on the log.
- A learner was ready at a backlog of 512 KiB, but one rotation committed 900 KB.
- The leader kept the log for the learner up to 160 MB, then dropped every transfer and began again.

**Wrong guesses:** a promotion backoff that never decays (it restarts after 2 minutes, and 391 other leaves were candidates), and the size of the retained items.

## Options

| Option | Verdict |
| --- | --- |
| One learner at a time, or a different source member for each | Not built. One transfer still needs the log's rate on one link |
| Throttle the ring until the learner is current | Not built. It turns each replacement into refused sends |
| Promote at once, and let the new member repair its backlog | Not built. The ring stalls until it has it |
| Each member sends its own entries to the learners too | Chosen. The load is that of the ring after the promotion, spread over all links |

The token lists the learners. The channel carries the sequencer and its groups first, so that the learner applies entries while the retained items arrive.
The leader then sends a committed `seq` every 10 ms, and the learner is ready when it applies one within half a token timeout.

| 3 members of 9 | Before | After |
| --- | --- | --- |
| Simulator: 35 MB/s, links of 1 Gbit/s, round trip 4 ms | Incomplete after 2 s | 0.8 to 0.9 s, with a log of 2 to 5 MB |
| 20 hosts | 16 to 37 s at 49,000 sends/s | Any replacement at 63,000 sends/s: 0.3 to 1.1 s, and twice 2.2 to 2.4 s |

## What followed

| Finding | Change | Effect, in the simulator |
| --- | --- | --- |
| The learner's end of a channel has no round-trip sample, so it requested every segment that was 0.5 ms late | A channel has the ring's adaptive request margin, and halves its window once per window | With 5% of the segments delayed, 2,478 retransmissions became 265 |
| A learner requested 1.9 MB at a time, and repeated that while the answers were queued. A healthy leaf behind the same link was suspended | At most 3 large entries at a time | None: 9,408 repaired fragments became 9,444 |
| The same | A repeated request waits 40 ms | 4,152 |
| **Those two changes were a regression.** At full load on one machine, some replacements took 6 to 8.5 s. A learner asked an entry's sender, which keeps only 20 ms of that log, and then waited. It closed 75 gaps per second while 100 opened | It asks only the leader, and the limit counts missing bytes | After a 70 ms pause of the learner: not promoted within 500 ms before, and after 32 ms now |
| On 20 hosts, a member was excluded 0.36 s after its promotion. As a member it asked each entry's sender again, or a random member, and only the leader had kept the entry. That this caused the real case is inferred | A promoted member asks the previous leader for entries up to the cut | With gaps 35 ms old at 96 MB/s: excluded in 19 of 20 seeds before, in none now |
| A member that was promoted during a demotion or a stop got no time to catch up | It gets that time whatever the reason is | With its entries blocked for 130 to 190 ms it stays active, but is still demoted for a broken link |
| The founder of a flat ring sent 399 snapshots at once, and suspended its leaves behind that queue | All transfers together have 1 MiB in flight, and a ring grows by at most a factor of 9 | With 250 daemons on 320 Mbit/s, 249 suspensions became none. The two limits were not measured separately |
| Under full load a ring of 5 demoted a busy member, which ended four transfers | A slow member has 0.5 s longer during a transfer | |
| After loss on a host's link, three learners in a row were on that host | A domain with a recent failure ranks last among equals | |

## A learner behind full links

In [the check of 7578d65](independent-check.md), a ring of 7 took 4.5 s to promote a member, and could not carry the load meanwhile. The leader had the slowest link, with probe delays of 50 to 130 ms to the learners' hosts.
Its RSS grew from 127 to 261 MiB, against 130 to 176 on other members, so a learner was over 1.5 s of log behind. It retransmitted 15,000 to 19,000 entry datagrams/s, against about 3,500 on the others.
Its channel retransmissions were high only in the second second. The daemons log no transfer phases, so the rest comes from the simulator.

A member sends the learners' copies last, so a full transmit queue drops those most. The learner requested all of them from the leader, 192 KiB per round trip, which was slower than new gaps opened.
In one trace the snapshot took 0.5 s, and the learner then chased the log for longer than that.

The simulator had 81 daemons, 14,000 sends/s of 4,000 bytes to 9 daemons each, and 4 MB of groups. Datagrams had 1,400 bytes, queues 2.8 MB, and the round trip 2.5 ms. Two members crash.
Each time is from the crash to a complete ring, as the median of 12 seeds. It includes 0.55 s before any transfer starts.

| Option, on links of 1,120 Mbit/s | Time, s | Verdict |
| --- | --- | --- |
| None | Over 4 | |
| Repeat a request only after 100 ms | Over 4 | **Wrong guess:** that duplicate answers were the cause |
| Request only committed entries | Over 4 | |
| Hold back the snapshot's items that active daemons will soon acknowledge | Over 4 | No gain with the chosen option either |
| Throttle the ring while a learner lags by 200 ms | Over 4 | Three times the refusals |
| Send the learners' copies through the pacer, in the same or a longer time | 3.6, 2.0 | No gain with the chosen option |
| A request limit of 4 or 7 times the size, still to the leader | 1.4, 1.6 | Twice the refusals of the chosen option. With a slow leader 2.2 s |
| Spread the requests over the members, with the old limit | Over 4 | |
| Spread them, with the limit for each member | 1.2 | |
| The same, but the leader gets only each third attempt | 1.1 | Chosen. Half of that limit did as well |
| With it, keep the window's growth across epochs | 1.15 | A fifth more refusals |
| With it, spread a promoted member's requests too | 1.15 | |
| With it, start the transfer at once, or after 100 ms, instead of 300 | 0.6, 0.8 | Not chosen. On links of 1,600 Mbit/s, 0 refusals became 206 and 3, and the longest wait rose from 280 to 384 and 360 ms |

The other members must then still have the entries.

| They keep | Result |
| --- | --- |
| The usual 2 MiB | 1.1 s, but over 3 s with a slow leader |
| 16 MiB while the token lists a learner, which needs no change of format | As fast as the next row, until a gap is older. With the requests blocked until 1.3 s: over 3.5 s. On faster, lossy links that case took 3.2 s, against 1.9 before any change |
| The entries after the token's `pinned_seq` (chosen) | 1.9 and 1.5 s in those two cases |

| Links, Mbit/s | Time before, s | Time after, s | Refusals before, within 4 s | Refusals after |
| --- | --- | --- | --- | --- |
| 1,000, with four crashes | Over 4 | 1.68 | 23,300 | 10,300 |
| 1,120 | Over 4 | 1.06 | 3,200 | 2,700 |
| 1,120, with queues of 8 MB | 1.66 | 1.53 | 2,600 | 1,600 |
| 1,200, and a leader with 920 and a queue of 8 MB | Over 4 | 1.79 | 6,300 | 4,400 |
| 1,360 | 2.52 | 1.02 | 2 | 10 |
| 1,600 | 1.02 | 0.85 | 0 | 0 |
| 10,000 | 0.58 | 0.58 | 0 | 0 |

In the second row the refusals end after 1.6 s instead of continuing, and the largest log is 21 MiB instead of 140. In the last two the longest wait is unchanged. **None of this has run on real hosts.**

In the check's other episode, from 168 to 173 s, retransmissions were at most 2.4% of the members' sent bytes. Avoiding them would not have drained that backlog much faster.

### A test that passed by chance

The longer token changed the timing of `sole_holders_of_entries_leave_the_ring_without_a_suspension`, which then failed. The coordinator compared the `aru` of the first promises, and those race with entries in flight.
Before any change, its first case had the expected result in 18 of 60 seeds, and its last in 107 of 120. The coordinator now compares the probe's later replies, and the first case delays the entries that it needs to be late.
Each case then passes in all 120 seeds. Excluding the requester from the draw of a random holder had no measurable effect on those counts.

The later `aru` demoted more healthy members beside a full link, mostly as sole holders during a promotion. A promotion now demotes none while the members' links are queueing.
These are the runs of `pause_beside_a_full_link_suspends_or_demotes_no_healthy_member` that miss its conditions, with further seeds.

| Code | Runs |
| --- | --- |
| Before the spread repairs | 5 of 768 |
| With them | 9 of 768 |
| And the later `aru` | 5 of about 108 |
| And no such demotion in any promotion | Rejected: a member that cannot send stayed, which `promotion_that_meets_a_failing_repair_keeps_its_learner` forbids |
| **Chosen:** none while the links are queueing | 3 of 768. Seeds 76 and 493 demote 4 and 1 healthy members, and seed 372 suspends a second daemon during the pause (P10.3) |

An independent reading found that a repair which succeeded during the probe could give healthy members the highest `aru`. Only members that the cut omits now count as sole holders.
It also required that the test keep its first case without the delay, which it now does, with both holders demoted.
The schedule of `member_whose_repair_succeeds_during_the_loss_probe_stays_on_the_ring` fails in all 128 seeds if any member can count as a sole holder, and now in none.
That of `promotion_beside_a_queueing_link_demotes_no_sole_holder` has the same counts without and with the rule for queueing links.

## Limits

- Every member keeps the log for a lagging learner, up to about 160 MiB. Before, only the leader did. The pause when they all free it was not measured.
- Any reformation ends the transfers in progress. The first ready learner waits for the others for as long again as it took.
- Retained items still come from the leader alone, so a replacement takes longer while many daemons are suspended.
