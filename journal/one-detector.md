# One score for slow replicas

## Problem

Eight mechanisms could take the role from a replica that runs: the loss meter, the reordering check, leaf shares, the replacement for a small share, the loss probe of a reformation,
the slow-member rule for members without leaves, degraded feeds, and a follower's own lateness. They had exceptions for each other, took 1 to 4 s, and never noticed a member with a CPU quota or a constant delay.
On 400 hosts the last one demoted 53 followers within 0.1 s, because each follower decided for itself. [leaf-shares.md](leaf-shares.md), [lossy-members.md](lossy-members.md) and [slow-hosts.md](slow-hosts.md) describe them.

## Options for the signal

| Signal | Result |
| --- | --- |
| Round trips of the data channels | Not built. Loss discards their samples, members have none to each other, and their rate follows the load |
| The token's hop | Existed. It implicates both ends, and followers have none |
| Pings to three other replicas | Chosen. The same for members and followers, and a lost ping is a sample too |

Pings have 1,250 bytes of padding, because a bad link can spare small datagrams. They cost a replica 6 Mbit/s and 600 datagrams per second in each direction. Each ordered item allows one round, so an idle replica sends two rounds per second.
A round that a stall of the process has skipped counts with its delay. Otherwise a CPU quota would show only in the pings that were in flight.

The delay counts above the shortest round trip to that peer. The raw round trip would also catch a delay that is there from the start, but it would evict the only member of a distant third site, which a ring needs to survive the loss of a site.

## What failed on the way

All in the simulator.

| Attempt | Failure | Change |
| --- | --- | --- |
| Best peer, worst 200 ms ignored, 6% loss tolerated, three times the median of that same value | A one-way loss of 15% measured about 7%, and often took over 1 s | 3% is tolerated. The median is of the untrimmed value, which unlike the trimmed one is not zero under a uniform loss of 2% |
| 10 ms tolerated for members | A member with a full link and a shallow queue stayed at 12 to 14 ms against a threshold of 17, while 35% of the sends were refused | 5 ms |
| No regard for load | The member that ordered a safe message of 1 MiB on a link of 160 Mbit/s was replaced, and then its replacement | A send rate above the role's median excuses a queue |
| The threshold grows with the square of that ratio | Not enough for the same case | |
| Twice the median rate excuses everything | A lossy member that served one busy leaf stayed. So did one whose reordering doubled its retransmissions | Loss without delay is never excused, and retransmissions do not count |
| An excused delay has a fixed limit of 25 or 45 ms | That member's queue reached 49 ms | A burst of up to 2 s excuses any delay |
| Only reports count | A full queue dropped every report of a follower, which stayed | Five missed reports count as loss |
| A slow member leaves at once | Two reformations instead of one | It waits up to 0.4 s for its replacement |
| The samples survive a reformation | A member whose link was full during a promotion was replaced just after it | They are cleared |

The test of the large message had passed by chance: 3 of 6 seeds failed before this change too, with token timeouts. The 8 copies of a visit of 512 KiB held the next token for 200 ms.
A visit now starts at 64 KiB, and grows by half while the following token is prompt. All 6 seeds pass.

A reformation no longer probes for loss. Each promise states how many of the member's last pings were late, which also identifies a member that has just paused or been cut off.

## On separate hosts

400 daemons on 100 hosts at 150,000 sends/s, one run of 20 s each, in this order. The build preceded the limit on a visit and the last three changes above.

| Tolerated delay: member, follower | p99 agreed / safe, ms | Median rotation, ms | Slow replicas, with the warm-up | Refusals |
| --- | --- | --- | --- | --- |
| 5, 3 ms | 73 / 264 | 15.1 | 6 | 0 |
| No limit | 109 / 477 | 18.0 | 2, for loss | 206 |
| 1, 2 ms | 66 / 196 | 12.0 | 11, with a member | 0 |
| 5, 3 ms | 62 / 216 | 12.7 | 3 | 0 |

Members had delays of 0.7 to 3.3 ms, and followers of 0.6 to 5.5 ms. Followers got 2 ms. Members kept 5 ms, because each replacement is a reformation, and one run shows little.

A later run of 60 s replaced a member at a score of 206 against 194, and an overload of equal links in the simulator replaced one at 603 against 594.
A member's delay below twice the threshold must now last for 2 s.
That alone left a member with a full link on the ring for 2 s longer, so the wait does not apply on a busy ring to a member above three times the median.

46c3e05, which had the wait without that exception, and 50e1c55 ran alternately on one set of 100 hosts:

| Build | Offered, sends/s | Duration, s | p99 agreed / safe, ms | Also |
| --- | --- | --- | --- | --- |
| 50e1c55 | 150,000 | 10 | | 83,000/s accepted, and a reformation |
| 46c3e05 | 150,000 | 60 | 61 / 162 | One leaf was suspended as lagging |
| 46c3e05 | 240,000 | 30 | 344 / 586 | No refusal, 7 suspensions |
| 46c3e05 | 150,000 | 60 | 55 / 135 | Two leaves were suspended as lagging |
| 50e1c55 | 60,000 | 10 | 164 / 285 | |
| 46c3e05 | 60,000 | 10 | 41 / 99 | |

On other hosts, the build before the wait gave 65 / 206 for 60 s at 150,000/s, with that one reformation, and 100 / 233 for 15 s at 210,000/s.
Most runs of either build had suspensions or reformations during the initial joins, before the measurement.

## Tests that changed

- Faults that dropped or delayed only one kind of datagram, to stand for a bad link, now also affect pings.
- A slow member is replaced, so the tests of leaf shares now require that replacement, and still require that the refusals end and that no other daemon is affected. The test of returning leaves is gone.
- A member whose datagrams are late by 8 ms on average may now lose its role. That test still requires that no loss is reported.
- The 4 s for which a slow member stayed after any failure are gone, with their test. Roles must be lost within 1 s instead of 5 or 6 s.

## Left open

- A follower that lags, or a member whose log has stopped, is still found by its own rule. Both have failed, whatever their pings show.
- A member that loses half of its entries, but no pings, stays. The loss meter had found it. Others then waited up to 162 ms instead of 7 in the simulator.
- If all three peers of a healthy replica are faulty, it can be demoted first.
- The backoff ends whether or not the host has recovered.

## A ring of three

A member that lost 15% of its pings stayed for over a second in one run: its best peer had lost only 3 to 6% by chance. The rule for a loss to every peer could not help, because it took the best of two peers as their median. It now takes the worse one.
