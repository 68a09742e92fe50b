# 2604, 2611, 3002: the filter of many groups was in every request, or was dropped

**Found by** the independent tests of resumption and of overload (models).

**Symptom.** With 3% loss, a replay of 8,000 groups never advanced (2604). One of 9,000 quiet groups read the whole cluster's traffic, and expired (2611, 3002).

**Cause.** Each request repeated the filter, in up to 24 datagrams that all had to arrive. Above 32 KiB it was omitted.

**Fix.** From protocol version 9, a request names a filter above 1 KiB by its digest. A source that lacks it lists the missing parts, so a loss costs one part. It builds the matcher once, instead of for each page.
The cache is keyed by the reader, and the digest depends on the reader's incarnation, so no client can aim at another's filter. A full cache makes new readers wait, because evicting incomplete filters could stop all of them.

| Not built | Why |
| --- | --- |
| A Bloom filter in one datagram | 9,000 groups in 8,192 bits select two thirds of all messages |
| One round for each part of the filter | 100,000 groups would scan each range 400 times |

**Cost.** About 16 MiB on a source while many daemons replay, and one more round trip when a large filter changes. Version 8 keeps all three bugs until it is raised.

**Tests.** `replay_of_many_groups_tolerates_loss`, `replay_of_many_groups_reads_only_their_messages` and `replays_wait_for_space_in_the_caches_of_filters`.
