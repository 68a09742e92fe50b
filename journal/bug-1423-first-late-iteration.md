# 1423: an event loop's first late iteration gets only one socket buffer (open)

**Found by** an independent test of the fix of [1310](bug-1310-event-loop-reader-evicted.md) (a model), with the script `event_loop_reader_evicted`.

**Symptom.** A Rust socket client with a descriptor or tokio works for 1 s in each iteration. At 6 MB/s it gets `slow_reader` after 2 s, and at 4 MB/s it stays connected. 1f108d6 failed at 5 MB/s.

**Cause.** Receives wait for refills only after a skipped wait has shown that the loop is late. So the events of two iterations must fit in the receive limit.

**Rejected on paper.** An initial budget would only postpone the first skipped wait. A budget after every gap between two reads would also block loops that were merely idle, by up to 20 ms for each of their connections.

**Test.** `first_late_iteration_of_an_event_loop_waits_for_a_refill` is expected to fail.
