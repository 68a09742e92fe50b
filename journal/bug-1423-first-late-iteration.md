# 1423: an event loop's first late iteration gets only one socket buffer (open)

**Found by** an independent test of the fix of [1310](bug-1310-event-loop-reader-evicted.md) (a model), with the script `event_loop_reader_evicted`.

**Symptom.** A Rust socket client with a descriptor or tokio works for 1 s in each iteration. At 6 MB/s it gets `slow_reader` after 2 s, and at 4 MB/s it stays connected. 1f108d6 failed at 5 MB/s.

**Cause.** Receives wait for refills only after a skipped wait has shown that the loop is late. So the events of two iterations must fit in the receive limit.

**Failed attempt.** Each gap of 20 ms between two reads granted a budget. That also blocked loops that were merely idle: a tokio task that always awaited `receive` blocked its thread for 20 ms at the first late refill, instead of under 1 ms. Each of a loop's connections would add that much.

**Rejected on paper.** An initial budget would only postpone the first skipped wait. An idle loop reads at each heartbeat, so only a gap above 1 s shows lateness with the default timeouts, and the iterations of this bug are not longer.

**Test.** `first_late_iteration_of_an_event_loop_waits_for_a_refill` is expected to fail.
