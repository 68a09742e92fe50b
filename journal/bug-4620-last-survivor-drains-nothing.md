# 4620: the last survivor drains nothing of a replay from the oldest position

**Found by** an independent test of the history (a model), with real daemons.

**Symptom.** Two of three daemons crashed after their stores had discarded something. A connected client of the third then subscribed from the oldest position. It got none of the 3,174 stored messages, and then `slow_reader`. 0.3.0 has no [drain](replay-drain.md), and delivers none either.

**Cause.** The fix of [4361](bug-4360-pending-backfill-counts-as-conclusive.md) trusts a discarded position only if two daemons have reached it. With one source, `select_common_position` gives 0, so `set_start` selects the generation's first position, which has expired. The replay repeats its search until the drain's timeout.

**Fix.** [The expiry rule](history-expiry.md) compares limits instead of counting daemons, so one source suffices.

**Test.** `tests/open_bugs/fixed_4620_last_survivor_drains_nothing.py`.
