# 304: a denied send was never reported

**Found by** an independent test of reconnection and elections (a model), on 1f108d6, with the script `denied_send_reported_as_ordered`.

**Symptom.** After an eviction, a denied send was outside `unknown_sends`, no error named it, and a later `flush` succeeded.

**Cause.** The eviction discarded SEND_DENIED with the unread events. The count of denials in the last credit was read only by `flush`.

**Fix** (e5aaabc). A reconnecting connection's receive reports the unreported denials once, before `ConnectionLost`. Doing so on a plain connection too caused [1050](bug-1050-flush-hides-discarded-denial.md).

**Test.** `test_denial_behind_the_backlog_of_a_slow_reader_is_reported` fails without the fix in the four socket variants. On shared memory it passes either way. The script holds in 3 of 3 runs.
