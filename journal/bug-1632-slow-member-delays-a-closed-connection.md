# 1632: a slow ring member delayed a send for over 8 s

**Found by** the simulator's seed 99301462, one of 20,000 new seeds on 59143d1.

**Symptom.** One of three members had a link of 19 MB/s, and its tokens and streams a further delay of 60 ms. It was replaced only after 10.5 s. A send of another daemon's client still had no position after 8.8 s, when that daemon crashed.

**Cause,** from a trace.

1. The leader found the member slow at once, and began a transfer to its replacement. The round trip was 20 ms, with 1 ms of jitter.
2. A learner sends no data, so it has no round-trip sample, and requests a batch's tail after 0.5 ms. The leader took each such request for an overflow of a queue, and halved its window down to 16 KiB.
3. After an overflow, a transfer's window grows by only 3% per round trip. The transfer ran at about 1 MB/s, and was unfinished after 1.2 s.
4. By then the delayed token had lowered the load on the member's link, so its pings were on time again, and the leader dropped the transfer. Pings do not show a delay of tokens alone, which is [670](bug-670-faults-that-spare-pings.md).

**Wrong guess.** Step 4 was taken for the whole cause. The second transfer of that run took 0.25 s.

**Fix.** A tail of over a quarter of the window is neither repeated nor counted as lost until its [mark](bug-994-slow-uplink-with-small-messages-or-stop.md#one-window-for-all-unanswered-datagrams) has returned.

**Cost.** The repair of a long tail that is really lost takes one retransmission timeout and one round trip longer.

**Limit.** 670 remains.

**Tests.** The transcript `long_tail.txt`, and `slow_links::jitter_on_a_long_path_does_not_slow_a_transfer`. The seed passes too, but changes of the protocol have altered its course.
