# 3003: one busy daemon shortens the history of all groups (open)

**Found by** an independent test at the system's limits (a model), with real daemons.

**Symptom.** 11 followers carried 30 MB/s from one daemon, for which the documented formula needs 330 MB. A client of a quiet group got `expired` after 25 s. Two followers had 511 MiB of history each, and nine had none.

**Cause.** An upstream always uses the same holders, and a replay needs every shard of its range. So the fullest shard limits all replays, while the formula assumes an even load.

**Proposed fix,** not attempted. Move the oldest segments of a full store to replicas with free space, as a stop does.

**Test.** `tests/open_bugs/bug_3003_busy_origin_shortens_history.py` is an expected failure. It has a fifth of that rate and of `history_bytes`.
