# 802: a leaf with a slow uplink removed itself

**Found by** an independent test of the core (a model), with `slow_uplink_removes_leaf`.

**Symptom.** A `leaf_only` host with an uplink of 4 Mbit/s or less sends 1 MiB. The link carries over 5 MB in 10 s, nothing is delivered, and the daemon's clients get `daemon_removed`. Links of 7 Mbit/s and more held in 18 of 18 runs without loss.
1f108d6 did not deliver the message within 40 s either, but its clients stayed connected. The notice came with the fix of 409.

**Cause,** from traces in the simulator.

1. Such a link spaces datagrams further apart than the upstream's reorder delay. The upstream therefore requested all data in flight after each datagram, and the leaf repeated it into the same queue. Its own timer added several full segments for each acknowledgement.
2. The leaf's acknowledgements waited in that queue, so it was suspended and moved. Each new upstream got the message from its start, in a new burst of 64 KiB, which caused the next move.
3. `RecordStallDetector` counted only accepted records, and with followers none is accepted before the whole message has arrived.

**Fix.** It applies only to a leaf's uplink, while that has a request of over 16 KiB. [993](bug-993-slow-downlink-removes-leaf.md) later extended it to every slow link.

| Rule | Cause |
| --- | --- |
| A request marks a range that no later byte has overtaken. For over two segments, the leaf answers that, and its own timeout, with only the last byte. A gap before that byte is a loss | 1 |
| An acknowledgement of less than the probed data keeps the timer's backoff. On a queueing path, a gap is not repeated while acknowledgements advance | 1 |
| A round trip of 50 ms above the shortest halves the congestion window. A new uplink starts with the least one if the last had 8 KiB in flight | 2 |
| A suspended leaf asks for no other upstream while the present one receives a large request | 2 |
| Bytes of the oldest request that no upstream had acknowledged before count as progress | 3 |

The retransmission window of [415](bug-415-large-message-on-slow-links.md) was not enough: on b316056 the script held in 2 of 9 runs. The first rule alone left most simulated runs at 2 Mbit/s with a notice.

A first version applied to all of a leaf's records. A leaf whose link was full of smaller messages and acknowledgements then became late more slowly. It was suspended after 0.9 s or more instead of 0.7 s, and `leaf_with_a_full_link_is_suspended_once` failed.
That test's waits also exceed its limit in 4 of 6 seeds without this fix: with followers, the backlog takes up to 0.3 s to drain after the suspension, and the test allows 0.2 s.

**Cost.** During such a request, the loss of the last three or more segments takes one more round trip to repair, and an upstream that answers 50 ms late lowers the window.

**Test.** `slow_links::leaf_with_a_slow_uplink_sends_a_large_message`, which was an expected failure, and `slow_upload_outlasts_removal_timeout_and_repeats_little`.
With the first version, and the timeouts scaled so that the link acts as one of 2, 1 or 0.67 Mbit/s, and queues of 16, 64 and 256 KiB, all 108 runs held. With the larger queues, the upload takes at most 1.2 times the link's minimum.

**Limit.** At 0.5 Mbit/s, 2 of 12 runs with a queue of 16 KiB still ended with a notice, and none of 24 with a larger one. A move to another upstream still restarts the upload.

**Script runs.** On cfd4a48 it held in 3 of 3 runs each by default (2.5 s), with a queue of 64 kB, and at 2 Mbit/s (5 s), and in its one run at 1 Mbit/s (10.7 s). The link carried 1.2 to 1.4 MB.

**Superseded.** The rules for tails, probes and repetitions gave way to the marks of [994](bug-994-slow-uplink-with-small-messages-or-stop.md#one-window-for-all-unanswered-datagrams).
