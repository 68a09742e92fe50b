# 2903: a stalled reader held six times its receive limit

**Found by** the independent check of a recorded run (a model).

**Symptom.** Another daemon paused for 0.3 s. A client then read nothing for 5 s of 10 MB/s, and got all 50 MB without a notice, with a limit of 8 MiB. `receive_budget_bytes` still held.

**Cause.** Any daemon's change of state added 5 s to every reader's allowed lag, whatever it had delayed. It is the limit that [2201](bug-2201-limit-does-not-bound-a-stalled-reader.md) had left.

**Fix.** The rule [excuses bytes](excused-bytes.md) instead of a time. That file has the attempts and the costs.

**Tests.** `delay_without_a_burst_adds_nothing_to_the_backlog_of_a_stalled_reader` and `burst_adds_only_its_size_*` fail without the fix, with 50 MB and over 100 MB. `tests/open_bugs/fixed_2903_stalled_reader_exceeds_receive_limit.py` has real daemons.
