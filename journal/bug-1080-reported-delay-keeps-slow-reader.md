# 1080: a reported delay keeps a slow reader connected above its limit (open)

**Found by** an independent test of the fix of [924](bug-924-lossy-origin-evicts-reader.md) (a model), with the script `reported_delay_keeps_slow_reader`. It is a regression of that fix.

**Symptom.** An origin's uplink was full, and it sent 2 MB every 4 s. A member that read a tenth of that reached 19 to 26 MiB with a limit of 8 MiB, in 6 of 9 runs.

**Cause.** `check_backlog_timeout` raises its lowest size during a reported delay, so any decrease between two bursts restarts the 5 s.

**Why it stays.** No fix was tried. Bug 924 evicted fast readers, which is worse, and `receive_budget_bytes` still applies.

**Test.** `lasting_delay_of_an_origin_exempts_no_slow_reader_of_bursts` is an expected failure.
