# 913: after a stall, new events are exempt from the receive limit too

**Found by** an independent test of the core (a model), on 246f59e, with the script `new_reader_exceeds_limit`. It is a cost of the fix of 203, and explains one `slow_reader` report of the record check.

**Symptom.** A daemon pauses for 5 s. A client that connects 1 s later, and reads nothing, stays connected with 50 MB unread at a limit of 256 KiB. It misses no event. `receive_budget_bytes` and the rule of 5 s still apply.

**Cause.** A frame does not say how long it has waited. The daemon therefore exempts every frame for as long again as the stall.

**Fix.** Since [924](bug-924-lossy-origin-evicts-reader.md), origins report the sends that a stall or their own pause has delayed, and a daemon whose stream lags is suspended. The exemption after a stall therefore only has to cover the events before that report or suspension.
It lasts 1 s, or 10 × `suspicion_timeout`, and that of a resumed origin at most 2 s. A daemon's own resumption explains no later stall.

Limiting the exemption to connections that existed during the stall was rejected on paper. Delayed sends can be ordered after a later connection's join, and would evict it.

**Limit.** New events within those times, and within an origin's report, are still exempt. The guarantees state both. An exact rule needs each message's waiting time.

**Not reproduced.** A record check found a shared-memory reader with 3.6 MB unread at a limit of 2 MiB (seed 96717), and its history is lost. That check allows no catch-up at all, so the report can be this bug or a correct exemption.

**Two later reports** of that check (seed 98123, on 1d8108a) were correct exemptions. Both were backlogs at the end of a read pause, which the reader then reduced.

| Reader | Unread bytes | Of those, delayed by over 0.5 s | Cause of the delay | The rest |
| --- | --- | --- | --- | --- |
| Shared memory, limit of 1 MiB, pause of 3.9 s | 2,246,371 | 2,015,680 | 11 broken links. One message of 1 MB took 3.2 s | Within the limit |
| Socket, limit of 128 KiB, pause of 3.2 s | 1,883,383 | 1,201,758 | Its daemon's partition of 3 s, whose catch-up came 1.2 s before the pause's end | Within the limit, the socket's buffer and the library's |

The check has no such exemption, so that record still fails it.

**Tests.** `reader_that_connects_after_a_catch_up_is_evicted_at_its_limit`, which was the expected failure, and `catch_up_after_a_long_stall_is_short_unless_the_origin_reports_a_delay`. The script held in 3 of 3 runs.
