# 4364: one lossy holder slows every replay (open)

**Found by** an independent test of the history's fixes (a model), with real daemons. It is a regression at protocol version 9.

| Bug | Symptom | Cause | Proposed fix | Expected failure in `tests/open_bugs` |
| --- | --- | --- | --- | --- |
| 4364 | With 10% loss on one of two holders, a replay of 1 s expired after 22 s | Each holder has a fixed share of a round, and only six consecutive timeouts drop one | Move a slow holder's share to the others | None |
