# 4360, 4361: a replay from the oldest position silently omitted stored messages

**Found by** the independent test of the history (a model). Both are remainders of [2907](bug-2907-oldest-replay-omits-history.md).

| Bug | Symptom |
| --- | --- |
| 4360 | A sender's holders could not reach the ring members for 8 s, and continued as leaves. A replay from the oldest position had 12,000 of 25,000 messages and no report, and one from a cursor ended with `lost`. Nothing was lost |
| 4361 | One ring member had `history_bytes = 0`. While the holders were paused, a replay from the oldest position silently started after that member's last safe message |

**Cause of 4360.** A former holder's last payloads are in no shard until a ring member has given their positions. Its inventory did not state that, so it counted as a conclusive answer. The wait before a verdict assumed that a backfill takes under 1 s.

**Fix.** A backfill is pending unless a pass has ended within four of its intervals, and a directory with such a source is incomplete. A verdict needs conclusive rounds for longer than that, so each former holder has ended a pass after the first failure.
The daemon states this by listing itself among the `sources` of its inventory. That needs no new encoding: it works at protocol version 8, where an old reader ignores the entry.

**Not built.** A daemon that does not answer surveys meanwhile. That would also protect old readers, but hide the complete spans of that daemon from replays and handovers.

**Cause of 4361.** A disabled store raises its `expired_position` with each message. The search took the highest such position for the end of the expired history, and accepted any result up to it without conclusive evidence. A replay from a cursor likewise got `expired` after 1 s.

**Fix.** Only the positions of daemons that accept copies shorten the wait. If none does, all count, so a cluster without any history still answers within about 1 s.

**Cost.** Behind such a partition, a replay waits until the backfill completes or ends, for up to twice `removal_timeout`. Beside a holder group without history, a verdict takes 1 s, and waits for silent daemons.

**Tests.** `history::verdicts::pending_backfill_prevents_a_verdict`, at both protocol versions, and `replay_waits_for_holders_beside_a_member_without_history`. The process tests in `unreachable_daemons` are the original scripts.

**The rest of 4361,** found by reading. A daemon with an enabled but much shorter history still shortened the wait, and so did the position that it passed on at its exit.
A rule that needed two daemons caused three regressions. [The expiry rule](history-expiry.md) has replaced it, and names what remains open. The tests are `history::short_histories`.

A longer partition than in 4360 causes [a real loss](bug-4363-backfill-lacks-positions.md).
