# 415: one message of 1 MiB stalled a cluster on slow links

**Found by** an independent test of the known limits (a model), with the script `large_message_slow_links`.

**Symptom.** With 11 hosts on links of 16 Mbit/s, nothing is delivered for 20 s or more, and no client gets a notice. The documented minimum for a ring member is 100 Mbit/s.

**Cause.** The copies of one visit delay the token beyond its timeout, so healthy members leave the ring. One remaining member then serves the learners and the leaves.
They repeat their requests every 20 to 40 ms, while its queue takes 0.75 s to drain, and the answers keep that queue full.

**Failed attempts,** each added to the previous one. The counts are simulator seeds, of 16, in which the message had no position after 20 s.

| Change | Stalled |
| --- | --- |
| After two unanswered requests, a member requests one fragment of an entry | 4 |
| So does a learner | 4 |
| Only the first such entry is requested, and a channel limits its repetitions after a stall or a round trip of 0.1 s | 6 |
| The same after four requests | 8 |

Retransmissions of entries fell by up to 30 times, but those of the channels remained. None of the changes was kept.

Each limited one request, but the least rates of 18 channels together exceed the link. Old answers from the queue also count as progress, which resets any backoff.

**Fix.** One window limits all requested retransmissions of a daemon. Once 512 KiB of them are two thirds of its output, it sends a probe through the same queue, and the reply confirms those before it.
A reply that is 200 ms late starts the window at 16 KiB. Prompt replies enlarge it, and it ends at 1 MiB or 5 s after the last such late reply. Meanwhile, heartbeats replace the channels' timed retransmissions.

That alone left 2 of 16 seeds stalled, against 10 of 16 before. A ring of one sent snapshots to eight learners, whose queue cost it the quorum, and lost its first new member at once. Transfers now share 16 KiB in flight while the window exists.
One seed of 192 still took 18 s, because transfers alone caused no probe. A transfer's round trip of 200 ms therefore starts the window too. In 320 seeds, the message is now ordered after a median of 4 s, and at most 9.9 s.

The first version probed whatever the share of the output. That shifted `member_that_loses_datagrams_in_either_direction_leaves_the_ring_promptly`, where a healthy daemon was then suspended beside a leader with 50% loss. No window had started.

**Cost.** Two small datagrams for each 512 KiB of retransmissions that dominate the output. A peer that pauses before its reply can start the window on a fast link, which slows repairs and transfers until it ends.

**Not changed.** The first transmissions still delay the token, so healthy members leave the ring, and daemons are suspended meanwhile. A second socket with a higher priority for tokens and votes was not tried.

**Test.** `slow_links::large_message_is_ordered_on_slow_links` in the simulator, which failed before the fix, and the unit tests of `retransmission_limit`, which fail if no delay starts a window.
On b316056 the script held in 3 of 3 runs. The large message took 7.1 to 10.7 s, and small ones up to 9.4 s. A leaf with a still slower uplink is [802](bug-802-slow-uplink-removes-leaf.md).
