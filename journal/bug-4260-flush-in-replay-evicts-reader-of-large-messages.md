# 4260: a flush in a replay evicts a shared-memory reader of large messages

**Found by** a new conformance test of the [receive window](receive-window.md), with messages of 1 MiB and a receive limit of 64 KiB.

**Symptom.** Also at 19671fec: a resuming worker calls `flush` after a replayed message. It gets `slow_reader` once a second and resumes, until its cursor expires.

**Cause.** The request waited 1 s for the replay, and the next message stayed unread meanwhile. One event may exceed the limit, but not beside events that the replay held, such as the join view (`ReceiveQueue::check_lag`).

**Fix.** [No request waits, and held events are not unread](replay-handover.md). A message above the limit is released only to an empty queue, and the next event only after it.

**Test.** `test_worker_with_a_limit_below_one_message_keeps_its_connection`, in every library.
