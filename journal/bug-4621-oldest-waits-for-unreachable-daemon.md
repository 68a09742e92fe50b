# 4621: a replay from the oldest position waits for an unreachable daemon

**Found by** an independent test of the history (a model), with real daemons. It is a regression.

**Symptom.** The stores of three daemons had discarded something. One daemon restarted gracefully, and 2 s later another became unreachable. `listen --oldest` on the third, which had the whole history, got its first message after 10 s instead of 0.3 s. The wait ends at the removal, or when the repair has copied the oldest segment. Messages that expire meanwhile are omitted without a report: with `history_ms` at 15 s and `removal_timeout_ms` at 20 s, the replay had 1,086 of about 4,290.

**Cause.** Since the fix of [4361](bug-4360-pending-backfill-counts-as-conclusive.md), `set_start` accepts an inconclusive search only up to `find_common_limit_position`, the second highest position of the daemons that answer. A restarted daemon states 0. By reading, the same wait follows if one of a busy sender's two holders is unreachable.

**Fix.** [The expiry rule](history-expiry.md) compares limits instead of counting daemons. A replay that still has to wait reports the messages that expire meanwhile.

**Test.** `tests/open_bugs/fixed_4621_oldest_waits_for_unreachable_daemon.py`, and `short_histories::random_limits`.
