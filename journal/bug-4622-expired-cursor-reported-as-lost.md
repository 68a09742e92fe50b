# 4622: an expired cursor gets `lost` after graceful restarts of leaves

**Found by** an independent test of the history (a model), with real daemons. It is a regression.

**Symptom.** Both holders of a sender's messages restarted, and two leaves got their copies, which expired there. `listen --after` got `expired`. After those leaves had restarted one at a time, it got `lost`, although nothing had crashed.

**Cause.** Since the fix of [4361](bug-4360-pending-backfill-counts-as-conclusive.md), `send_expired_position` passes on only a position that a second daemon has reached. An exit without messages surveys no leaves (`start_survey` in `history/offers.rs`), so it finds no such daemon.

**Fix.** An exit passes its whole position on again. [The expiry rule](history-expiry.md) no longer takes that for evidence about silent daemons.

**Test.** `tests/open_bugs/fixed_4622_expired_cursor_reported_as_lost.py`.
