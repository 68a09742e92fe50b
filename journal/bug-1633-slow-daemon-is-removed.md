# 1633: a daemon with a slow CPU was removed although it was running (open)

**Found by** the simulator's seed 99305012, one of 20,000 new seeds on 59143d1. It also fails on eb12b56, and was not tried with real daemons.

**Symptom.** A restarted daemon needed 4 ms for each iteration of its loop, and `removal_timeout` was 1.4 s. It was suspended as `large_datagrams_lost`, and removed 1.4 s later. Its client got `daemon_removed`.

**Cause.** Not traced. Its acknowledgements made no progress for that time, with a general loss of only 0.1%.

**Why it stays.** No fix was tried.

**Test.** `seeds::seed_with_a_slow_cpu_removes_no_daemon` is an expected failure.
