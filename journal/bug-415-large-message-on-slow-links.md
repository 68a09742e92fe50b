# 415: one message of 1 MiB stalls a cluster on slow links (open)

**Found by** an independent test of the known limits (a model), with the script `large_message_slow_links`.

**Symptom.** With 11 hosts on links of 16 Mbit/s, nothing is delivered for 20 s or more, and no client gets a notice. The documented minimum for a ring member is 100 Mbit/s.

**Cause.** The copies of one visit delay the token beyond its timeout, so healthy members leave the ring. One remaining member then serves the learners and the leaves.
They repeat their requests every 20 to 40 ms, while its queue takes 0.75 s to drain, and the answers keep that queue full.

**Attempts,** each added to the previous one. The counts are simulator seeds, of 16, in which the message had no position after 20 s.

| Change | Stalled |
| --- | --- |
| After two unanswered requests, a member requests one fragment of an entry | 4 |
| So does a learner | 4 |
| Only the first such entry is requested, and a channel limits its repetitions after a stall or a round trip of 0.1 s | 6 |
| The same after four requests | 8 |

Retransmissions of entries fell by up to 30 times, but those of the channels remained. None of the changes was kept.

**Not tried.** One rate limit for all of a daemon's retransmissions, and a second socket with a higher priority for tokens and votes.

**Test.** `slow_links::large_message_is_ordered_on_slow_links` in the simulator is expected to fail.
