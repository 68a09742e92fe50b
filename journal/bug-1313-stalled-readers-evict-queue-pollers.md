# 1313: hung readers got polling shared-memory readers evicted

**Found by** an independent test of the clients (a model), on 5809159, with the script `stalled_readers_evict_pollers`. The fix of 713 was incomplete.

**Symptom.** Beside 50 paused readers, 100 clients polled a group of 2 MB/s once a second. There were over 40 evictions of those in 30 s.

**Cause.** A poll ended at the empty queue, so each queue had to hold a whole poll's events. The budget had no space for 100 such copies.

**Fix.** As in [921](bug-921-polling-socket-reader-evicted.md), the daemon announces that it has more, in word 7 of the event queue, and the library waits up to 20 ms for each refill. Event loops follow the same rule as on a socket.
A smaller share of the budget for stalled queues was rejected on paper, because 22 pollers were also evicted without any, at a budget of 64 MiB.

**Cost.** `try_receive` can now wait for 20 ms with shared memory too. That wait sleeps between checks, which can add half of its duration. No benchmark was run.

**Limit.** The library of 1f108d6 ignores the word, and can still be evicted, as in [1111](bug-1111-earlier-pollers-evicted.md).
`polling_queue_reader_without_refills_stays_connected_if_other_queues_have_the_budget` is an expected failure, and the same reader stays connected if the budget has space.

**Test.** `polling_queue_reader_waits_for_a_refill_if_other_queues_have_the_budget` fails without the fix. The script held in 2 of 2 runs, and once each with five hung readers of 64 MiB and with the small budget. Beside one of those runs, the daemon without the fix had 44 evictions.
