# 1423: an event loop's first late iteration got only one socket buffer

**Found by** an independent test of the fix of [1310](bug-1310-event-loop-reader-evicted.md) (a model), with the script `event_loop_reader_evicted`.

**Symptom.** A Rust socket client with a descriptor or tokio works for 1 s in each iteration. At 6 MB/s it gets `slow_reader` after 2 s, and at 4 MB/s it stays connected. 1f108d6 failed at 5 MB/s.

**Cause.** Receives wait for refills only after a skipped wait has shown that the loop is late. So the events of two iterations must fit in the receive limit.

**Failed attempt.** Each gap of 20 ms between two reads granted a budget. That also blocked loops that were merely idle: a tokio task that always awaited `receive` blocked its thread for 20 ms at the first late refill, instead of under 1 ms. Each of a loop's connections would add that much.

**Rejected on paper.** An initial budget would only postpone the first skipped wait. An idle loop reads at each heartbeat, so only a gap above 1 s shows lateness with the default timeouts, and the iterations of this bug are not longer.

**Fix.** The library still does not wait. It reports the skipped wait with a WINDOW that repeats its last value, and the daemon [excuses](excused-bytes.md) the events that then wait, up to the limit.
The next iteration has the budget to take them all. An earlier daemon ignores that frame.

The application's position alone was rejected on paper: a loop that has emptied its socket reports the same positions as a slow reader that takes 512 KiB each second.

**Cost.** One write of 13 bytes for each skipped wait. Such a client can hold twice its limit until it has kept up for 5 s.

**Tests.** `event_loop_that_misses_its_first_refill_stays_connected` fails without the report. It replaces an expected failure that required the wait of the failed attempt.
`missed_refills_add_at_most_the_limit_to_a_backlog` checks the bound.
