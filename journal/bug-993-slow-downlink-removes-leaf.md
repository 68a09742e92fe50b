# 993: a burst to a leaf with a slow downlink got it removed

**Found by** an independent test of the ring (a model), with real processes. It was a regression against 1f108d6.

**Symptom.** Among 7 hosts without a fault, a leaf has a downlink of 4 Mbit/s with a queue of 128 kB. It is sent 1,000 messages of 2 kB, or one of 1 MB.
The link carries almost 6 MB, 230 to 550 of the messages arrive, and the daemon is removed after 11 s. On 1f108d6 all messages arrive in 4 to 7 s.

**Cause.** Three mechanisms assumed a link that drains its queue within 200 ms. [802](bug-802-slow-uplink-removes-leaf.md) had exempted only one large request from the first two.

1. A suspended leaf was moved after 200 ms without an ordered acknowledgement. Each move sends a new window through the same queue, which delays the next acknowledgement and causes the next move.
2. A receiver requests data that is only queued, at least every 20 ms, and the answers fill the queue with duplicates.
3. A stream's position advanced only at checkpoints, which can be 4 MiB apart. A move repeated everything since the last one, and after `removal_timeout` it counted as a lack of progress.

By reading, 1f108d6 held because a leaf learned of its suspension only from an item behind the burst. Each datagram's header now states it.

**Fix.** The rules apply to both directions of a stream, and to messages of any size.

| Rule | Cause |
| --- | --- |
| A receiver detects a link below 16 Mbit/s by the spacing of its datagrams, and reports that every 500 ms. For 5 s, the sender then follows the retransmission and window rules of 802. Any gap halves its window, down to 8 KiB. A leaf keeps this state across moves | 2 |
| A request for another upstream says whether new data has passed such a link in the last 2.5 s. After the first move of a suspension, that leaf is not moved as stalled | 1 |
| It is still moved if it does not catch up, just after an advance of its position. That interval doubles with each move | 1 |
| During a large upload on such a link, a leaf waits 0.8 s instead of 0.2 s for a silent upstream | 1 |
| On such a link, the position in the leaf's header counts as acknowledged | 3 |

The first move stays, because the path from the first upstream may be the slow part.

**Attempts.** A sweep sent 2 MB through 0.5 to 8 Mbit/s in each direction, with queues of 16, 128 and 512 kB, two message sizes and four cluster variants: 240 runs.

| Version | Runs with a disconnect, or unfinished after 120 s |
| --- | --- |
| Before | Every run with a downlink of up to 4 Mbit/s, and most with small messages on an uplink of up to 1 Mbit/s |
| No move while 4 KiB of new data have arrived in the last 0.1 to 0.8 s, on any link | Most with a downlink of up to 1 Mbit/s, and some at 2 and 4. Duplicates hid the new data for seconds. It also delayed the moves of a leaf that receives only small datagrams |
| Detection from the requests for a batch's tail | A few. The request margin soon exceeds the spacing, so the requests and the state ended during a transfer |
| Detection only in batches of 11 segments or more | A few uploads. A new upstream never saw such a batch from a leaf with the least window |
| Now | One, unfinished but connected: two messages of 1 MB to a downlink of 0.5 Mbit/s with a queue of 16 kB |

With queues of 128 kB or more, a burst now takes 1.1 to 1.8 times the link's minimum. With 16 kB it takes up to 3 times.

`late_leaves::leaf_with_a_full_link_is_suspended_once` then failed: the backlog of safe messages took 0.33 s to drain, and the test allows 0.2 s. It had failed so in 4 of 6 other seeds before.
A late leaf on a slow link is now suspended after 0.2 s instead of 0.6 s, which shortens that backlog. With 0.3 s, one message still waited 30.5 ms, above the test's 30.

**Cost.** A leaf on a slow link is suspended for shorter bursts. A request for another upstream has one more byte. A leaf behind a slow link needs about 2.5 s to leave each upstream but its first that it hears, and that cannot hear it.
For 5 s after a slow period, the loss of a batch's last three or more segments takes one more round trip to repair.

**Limit.** A move still restarts a large message. If that happens over `removal_timeout` after the leaf's last complete item, as at 0.5 Mbit/s when its upstream stops, the leaf is removed. That is from reading.

**Tests,** in `slow_links.rs`. `leaf_with_a_slow_downlink_receives_a_burst` was an expected failure. `burst_through_a_slow_downlink_causes_few_moves` and its twin for the uplink use the simulator's new `Impairment::RateLimit`, with the default timeouts.

**Script runs.** It held in 3 of 3 runs, after 4.9 s, with one move and 2.4 MB on the link. One message of 1 MB at 2 Mbit/s held in 3 of 3 too.
