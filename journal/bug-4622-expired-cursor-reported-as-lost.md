# 4622: an expired cursor gets `lost` after graceful restarts of leaves (open)

**Found by** an independent test of the history (a model), with real daemons. It is a regression.

**Symptom.** Both holders of a sender's messages restarted, and two leaves got their copies, which expired there. `listen --after` got `expired`. After those leaves had restarted one at a time, it got `lost`, although nothing had crashed.

**Cause.** Since the fix of [4361](bug-4360-pending-backfill-counts-as-conclusive.md), `send_expired_position` passes on only a position that a second daemon has reached. That fix is kept, because 4361 was a silent omission. An exit without messages surveys no leaves (`start_survey` in `history/offers.rs`), so it finds no such daemon.

**Untried fix.** Also survey the leaves if the replicas' positions are lower than the daemon's own.

**Test.** `tests/open_bugs/bug_4622_expired_cursor_reported_as_lost.py` is an expected failure.
