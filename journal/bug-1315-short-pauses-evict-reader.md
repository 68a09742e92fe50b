# 1315: repeated pauses under 0.5 s evicted a fast socket reader

**Found by** an independent test of the clients (a model), on 5809159, with the script `short_pauses_evict_fast_reader`.

**Symptom.** A daemon paused for 0.4 s of every 0.6 s, and stayed suspended. A socket reader at 1.25 times its group's rate got `slow_reader` after about 65 s.

**Causes.** The first is [1360](bug-1360-long-suspension-evicts-readers.md), with whose fix the script held in its one run. But a longer series still evicted the reader, because the growth rule counted such pauses as its time.

**Fix.** During a suspension, an iteration that is 50 ms late counts as the daemon's own fault.

**Cost.** A suspended daemon that is that late at least every 2 s keeps its slow readers until `receive_budget_bytes`, as in [1160](bug-1160-recurring-catch-ups-keep-slow-reader.md).

**Test.** `short_pauses_during_a_long_suspension_evict_no_fast_reader` fails with only the fix of 1360.
