# 2709: the join views that follow a replay disconnect their reader

**Found by** an independent test of the libraries (a model), with real daemons.

**Symptom.** A client subscribed after a cursor to 20,000 idle groups of 25 members, and took 0.5 ms for each event. About three of four such subscriptions ended in `slow_reader`. A resuming connection repeats that at each reconnection, up to 20 times in a row.

**Cause.** Join views are exempt from the allowed lag, but `receive_queue.rs` counts a view that waits behind a replay at once, and grants its credit only when it is released.

**Fix.** Held events [no longer count as unread](replay-handover.md), and their release has the reader's pace. So the views need no credit.

**Test.** `held_events_do_not_make_a_reader_exceed_its_limit` in the daemon, and `refills::join_views_follow_the_pace_of_their_reader`.
