# 2903: a stalled reader held six times its receive limit

**Found by** the independent check of a recorded run (a model).

**Symptom.** Another daemon paused for 0.3 s. A client then read nothing for 5 s of 10 MB/s, and got all 50 MB without a notice, with a limit of 8 MiB. `receive_budget_bytes` still held.

**Cause.** Any daemon's change of state added 5 s to every reader's allowed lag, whatever it had delayed. It is the limit that [2201](bug-2201-limit-does-not-bound-a-stalled-reader.md) had left.

**Fix.** A reader that has taken nothing since a delay exceeds its limit only by the delayed events.
[Excusing only bytes](excused-bytes.md) for all readers lost messages, and [was partly undone](allowed-lag-and-excused-bytes.md). So two cases stay open: a reader that stalls after a read, and [4890](bug-4890-removal-excuses-undelayed-events.md).

**Tests.** `delay_without_a_burst_adds_nothing_to_the_backlog_of_a_stalled_reader` fails without the fix, with 50 MB. `burst_adds_only_its_size_*` is an expected failure. `tests/open_bugs/fixed_2903_stalled_reader_exceeds_receive_limit.py` has real daemons.
