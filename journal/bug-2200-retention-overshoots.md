# 2200: a replica with a sender exceeded the memory bound of its retention

**Symptom.** In `retention_memory_exceeds_limit`, the sender's daemon reached 387 to 402 MiB against a bound of 364 MiB in some runs, and about 300 MiB in others.

**Cause.** The payload table doubles at 458,752 entries, which takes 76 MiB at once. The failing runs had retained 482,000 and 493,000 messages, and the others at most 456,000. Three things had raised that number:

- The [flat index](item-index.md) made an item smaller, so the limit held about 450,000 messages instead of 430,000.
- The origin's entry for each of its messages, 64 bytes in a queue that doubles, did not count.
- Since [2002](bug-2002-retention-removes-idle-daemon.md), a removal waits for one whole compaction that begins above the limit. A busy daemon runs one step of 512 items between two batches of requests. In one run that took 1.5 s, in which the archive grew from 257 to 317 MiB.

**Wrong guesses.** The extra replicas and the floor of 112 MiB for active daemons have no part in it: the other replicas stayed near 200 MiB. The accounting alone seemed to suffice, but the overshoot hid its gain.

| Version | Retained messages | Peak RSS, MiB |
| --- | --- | --- |
| Before | 456,000 and 482,000 | 298 and 387 |
| An own message counts 128 bytes more, so the limit is reached at 345,000 | 432,000 to 493,000 in 3 runs | 302 to 402 |
| Also steps of 4,096 items above the limit | 387,000 to 441,000 in 5 runs | 279 to 315 |
| Also the history, which came later | 397,000 | 333 |

All runs shared four cores of a machine with a load of 20 to 70. A step of 4,096 items took 2.3 ms, and one began about every 9 ms.

| Rejected on paper | Why |
| --- | --- |
| Begin the compaction at seven eighths of the limit | An archive between that and the limit would be compacted continuously |
| Remove without a compaction if one daemon alone needs more than the limit | It needs an exact count of the spare copies, and an error would remove a daemon that could stay |

**Limit.** The archive still exceeds the limit by what arrives during that compaction, about 0.6 µs of CPU time for each item.

**Tests.** `own_message_counts_with_the_entry_of_its_origin`. The step has no test, because the simulator charges no time for it.
