# 1221: repeated pauses of its daemon evicted a fast socket reader

**Found by** an independent test of the fix of [1080](bug-1080-reported-delay-keeps-slow-reader.md) (a model), on 91c0d2c, with the script `repeated_pauses_evict_fast_reader`. It was a regression of that fix.

**Symptom.** A daemon paused for 5 s of every 7.2 s. Socket readers at 1.25 and 1.5 times their group's rate got `slow_reader` after about 90 s.

**Cause.** The fix assumed that a reader can take its backlog at any time. A socket gets no refill during a pause, so the pauses added up to over 30 s.

**Fix.** A pause or suspension of the reader's own daemon restarts the measurement of the growth, unless the reader has taken nothing.
Adding the pauses to the 30 s was rejected on paper, because the daemon measures none under 0.5 s.

**Cost.** While such faults recur at least every 30 s, a slow reader on that daemon can stay until `receive_budget_bytes`, as before 1080's fix. [1160](bug-1160-recurring-catch-ups-keep-slow-reader.md) has since replaced the restart.

**Test.** `repeated_pauses_of_the_daemon_evict_only_the_reader_that_takes_nothing` fails without the fix. The script held in 2 of 2 runs.
