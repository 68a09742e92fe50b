# 305: a Python connection joined a group again after `leave`

**Found by** an independent test of earlier leads (a model), on 1f108d6, with the script `pending_join_follows_leave`.

**Symptom.** 21 of 60 reconnecting connections stayed members of a group that they had left.

**Cause.** A request took the first pending join, and then waited for space. Another task meanwhile wrote that join and the leave.

**Fix** (e5aaabc). A pending join is taken only when it can be written. Changes also use the queue of bug 301, with or without a connection.

**Test.** `test_pending_join_is_not_repeated_after_the_leave_of_another_task` and `test_changes_that_wait_keep_their_order_when_the_connection_ends` fail without the fix. The script holds in 3 of 3 runs.

**Other variants.** `test_leave_during_a_rejoin_is_not_followed_by_the_pending_join` checks a single caller in all six variants. Rust has no concurrent calls.
