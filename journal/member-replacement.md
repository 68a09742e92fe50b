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

## Limits

- Any reformation ends the transfers in progress. The first ready learner waits for the others for as long again as it took.
- Retained items still come from the leader alone, so a replacement takes longer while many daemons are suspended.
