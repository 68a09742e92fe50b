# 1160: recurring catch-ups kept a slow reader connected

**Found by** reading (a model), during the fix of [1080](bug-1080-reported-delay-keeps-slow-reader.md). That entry has the symptom, the cause, the fix and its tests.

## Faults of the reader's own daemon

**Cause.** The fix of [1221](bug-1221-repeated-pauses-evict-reader.md) restarted the measurement at each such fault. With one at least every 30 s, a slow reader stayed until `receive_budget_bytes`.

**Fix.** The measurement continues. All that the reader has taken is divided by only the time without such a fault, which overestimates its rate. The assumed delay grows by the remaining time, and by 30 s for the daemon's lag.
Counting only the bytes of the fault-free intervals was rejected on paper, because a read-ahead just before them would make a fast reader look slow.

**Cost.** 32 bytes for each connection.

**Test.** `recurring_suspensions_of_its_daemon_keep_no_slow_reader` fails without the fix. The scripts of 1221 and 1360 held once in each of their five variants.

**Closed** by the [one rule for slow readers](slow-reader-rule.md), which replaces this fix. Until then, a reader stayed if its share of its groups' rate exceeded the share of the time that was not within 2 s after a fault. `suspensions_in_every_second_keep_no_slow_reader` was the expected failure.
