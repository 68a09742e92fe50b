# 1511: pauses under 0.5 s evicted a fast socket reader of an active daemon

**Found by** an independent test of the clients (a model), on eb12b56, with the script `unsuspended_pauses_evict_fast_reader`. The fix of [1315](bug-1315-short-pauses-evict-reader.md) was incomplete.

**Symptom.** A daemon paused for 0.4 s of every 0.6 s. The cluster raised its silence limit, so it stayed active. Socket readers at about 1.25 times their group's 1.6 MB/s got `slow_reader` after 10 to 25 s.

**Cause.** A socket gets no refill during a pause, and a pause under 0.5 s counted only during a suspension.

**Fix.** A pause of 0.1 to 0.5 s is followed by a catch-up of the same length. The growth rule subtracts such pauses from the reader's time, and adds them to the assumed delay.
Counting each as a fault was rejected on paper, because a busy host would then keep every slow reader until `receive_budget_bytes`, as in [1160](bug-1160-recurring-catch-ups-keep-slow-reader.md).

**Cost.** Each such pause lets a slow reader exceed its limit by the events of twice that time. 16 bytes for each connection.

**Limit.** The events of a pause under 0.1 s still count, as those of a [short partition](bug-203-catch-up-evicts-readers.md) do.

**Test.** `short_pauses_of_an_active_daemon_evict_only_slow_readers` fails without the fix, and without only its second part.
The script held in 3 of 3 runs, but also in 2 of 2 without the fix, because those runs had suspensions. With a `suspicion_timeout` of 1 s, which prevents them, it broke in 4 of 4 runs without the fix, and held in 4 of 4 with it. One of each four had pauses of 0.2 s in every 0.3 s.
