# 4560 to 4563: wrong and late answers of replays in history campaigns

**Found by** `campaign --history`, in about 1 of 200 to 400 seeds. Each seed was traced with its rounds and inventories. The rules were right in all of them.

| Bug | Seed | Symptom |
| --- | --- | --- |
| 4560 | 31070202 at d091ee07 | After a partition, a replay ended with `lost`, and one from the oldest position omitted 2,800 positions. Several daemons stored every message |
| 4561 | 31070335 at d091ee07 | A full store withheld messages of 12 s as its oldest, and kept others of 23 s, with a `history_ms` of 15 s |
| 4562 | 45000202 at 1d81d8cb | After a restart of a majority, a replay from the oldest position accepted an inconclusive search, and omitted 500 positions |
| 4563 | 50064 and 31070359 at 1d81d8cb | Without a fault, cursors that had expired got that answer after up to 6.7 s |

**4560.** A ring member discarded the positions of a message once each holder had applied it or was removed. A holder that had not yet learned of its removal then backfilled from a page with holes, and its span claimed messages that it lacked.
A round reads each message from one holder, so it stayed incomplete. A removal no longer settles a message. That costs the positions of a removed holder's last messages, for twice `removal_timeout`, within the index's limit.

**4561.** A copy's times are its ages before the receiver's clock, and were limited to that clock's origin. On a host that had just booted, which a handover prefers, all older copies thus became equally young. They outlived `history_ms`, and younger messages were evicted first. A segment's times are now signed.

**4562.** A discarded segment without messages raised `expired_position` to the end of its span. A copy of a segment's empty rest has the age of that segment's last message, which can be seconds before the span's end. A search then took unexpired positions for expired ones. Only messages now raise that position.

**4563.** The first round of a replay reads up to 131,072 positions. With an expired cursor, that included the oldest segments of all stores, and some store discarded one during each attempt. Each refusal restarted the round at full length.
A refusal now shortens a round whose start has expired, so it soon ends before the stored spans.

Seed 31070252 at d091ee07 had another cause, which [the hand-over](replay-handover.md) has removed: a replay took the result of a search that had found a loss after its own end.

**Tests.** The unit tests of `history::positions` and `history::store`. 4563 has only its seeds, in `history::short_histories`.
