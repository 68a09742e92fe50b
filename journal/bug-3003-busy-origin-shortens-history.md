# 3003: one busy daemon shortened the history of all groups

**Found by** an independent test at the system's limits (a model), with real daemons.

**Symptom.** 11 followers carried 30 MB/s from one daemon, for which the documented formula needs 330 MB. A client of a quiet group got `expired` after 25 s. Two followers had 511 MiB of history each, and nine had none.

**Cause.** An upstream always uses the same holders, and a replay needs every shard of its range. So the fullest shard limited all replays, while the formula assumes an even load.

**Fix.** A store that would overflow [moves](history-moves.md) its oldest segments to followers with space. It uses only messages of protocol version 8.

**Limit.** Safe messages stay in the log's shard on every ring member, so one busy sender of those still shortens the history. `history_of_safe_messages_uses_the_space_of_the_followers` is the expected failure.

**Tests.** `history_of_one_busy_sender_uses_the_space_of_all_followers` was the expected failure. `history::moves` has replays during the moves, a stop and a silence of their targets, and the gap once all followers are full.
