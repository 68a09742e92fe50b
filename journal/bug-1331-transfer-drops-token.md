# 1331: a large snapshot on a slow link took the leader off the ring

**Found by** `ring_handover::restart_of_a_majority_waits_for_a_long_transfer`, which timed out in 2 of 560 seeds. See [1140](bug-1140-random-order-of-transferred-groups.md).

**Symptom.** A leader with a link of 24 Mbit/s and a queue of 64 KiB sends two snapshots of 10 MB. It leaves the ring for `packet_loss`, and the next leader starts the transfers again.

**Cause,** from the datagrams of seed 496 on fa558a1. A channel's window grew by half in each round trip, also just after a loss, so it overflowed the queue nearly all the time.
The leader had retransmitted 85 MB within 4 s. Its queue dropped five copies of one token in a row, which caused a token timeout.

The first guess had been that the detector of slow replicas removed the leader. That detector also reports it in runs that pass.

**Fix.** After its first overflow, a transfer's window grows by a 32nd per round trip.

| Attempt, with seed 0 | Retransmitted datagrams 8 s after the signal | End of the stop |
| --- | --- | --- |
| Before | 82,799 | 17.5 s |
| The rules for a leaf's large request | 38,960 | 16.6 s |
| No repetition of a retransmission that may be under way | 48,499 | 15.0 s |
| The slower growth | 1,265 | 13.5 s |
| All three | 513 | 13.8 s |

**Test.** That test now also limits the bytes that the leader's queue drops to 5 MB. Without the fix it drops 107 MB. The 560 seeds were not repeated.

**Cost.** After an overflow, a transfer needs 23 round trips instead of 2 to double its window.
