# 4360, 4361, 4362, 4363, 4364: omissions and losses of the history (open)

**Found by** an independent test of the history's fixes (a model), with real daemons. 4364 is a regression at protocol version 9, and 0.3.0 has the others too.

| Bug | Symptom | Cause | Proposed fix | Expected failure in `tests/open_bugs` |
| --- | --- | --- | --- | --- |
| 4360 | While a sender's holders could not reach the ring, a replay from the oldest position had half of the messages, and no report | A demoted holder needs a ring member for the positions of its last payloads. Its inventory does not show that it waits, so the round counts as conclusive | State an unanswered backfill in the inventory | `bug_4360_backfill_behind_partition.py`, which needs a payload in flight and so passes in some runs |
| 4361 | With `history_bytes = 0` on one member, such a replay had no message during the holders' pause | The search accepts any start up to the highest expired position of any daemon | Count only the expiry of a message's own holders | `bug_4361_disabled_history_hides_pause.py` |
| 4362 | With 7% loss, up to five of six stopping followers exited after 1.5 s without having copied a message | By reading, all choose one target, which always serves its first reads. The others take that for a stall | Change the target at a stall, and serve the senders in turn | None |
| 4363 | The members stopped in turn during the holders' pause, and a replay got `lost` | By reading, no stop hands over the index of positions that a backfill needs | Hand it over | None |
| 4364 | With 10% loss on one of two holders, a replay of 1 s expired after 22 s | Each holder has a fixed share of a round, and only six consecutive timeouts drop one | Move a slow holder's share to the others | None |
