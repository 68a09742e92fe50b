# 4904: a survivor drains nothing from the oldest position after an expiry (open)

**Found by** an independent test of the replays (a model), with real daemons. It is the rest of bug 4620.

**Symptom.** Messages expired by their age, one of three daemons restarted, and more messages were sent. The other two daemons crashed. A replay from the oldest position got none of the stored messages, and `slow_reader`.

**Cause,** from reading. The survivor's `aged_position` is 0, so `set_start` moves the start only to the generation's first position, which has expired.

**Wrong guess.** The restart seemed necessary, because the first control passed without it. But that control had already replayed from the oldest position on the same daemon. Without such a replay, a survivor that had never restarted also delivered 0 of 100 messages, in each of five runs. That case was not traced.

**Why it stays.** No fix was tried. In a lost generation, the start could be that of the earliest stored span.

**Expected failure.** `tests/open_bugs/bug_4904_restarted_survivor_drains_nothing.py`.
