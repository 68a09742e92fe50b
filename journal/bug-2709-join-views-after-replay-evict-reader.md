# 2709: the join views that follow a replay disconnect their reader (open)

**Found by** an independent test of the libraries (a model), with real daemons.

**Symptom.** A client subscribed after a cursor to 20,000 idle groups of 25 members, and took 0.5 ms for each event. About three of four such subscriptions ended in `slow_reader`. A resuming connection repeats that at each reconnection, up to 20 times in a row.

**Cause.** Join views are exempt from the allowed lag, but `receive_queue.rs` counts a view that waits behind a replay at once, and grants its credit only when it is released.

**Proposed fix,** not applied. Grant the credit when the view is held. A trial build that left the held bytes out of the check passed twice.

**Test.** `tests/open_bugs/bug_2709_join_views_after_replay_evict_reader.py` is an expected failure.
