# 2903: a stalled reader holds six times its receive limit (open)

**Found by** the independent check of a recorded run (a model).

**Symptom.** Another daemon paused for 0.3 s. A client then read nothing for 5 s of 10 MB/s, and got all 50 MB without a notice, with a limit of 8 MiB. `receive_budget_bytes` still holds.

**Cause.** Any daemon's change of state adds 5 s to every reader's allowed lag, whatever it has delayed. It is the limit that [2201](bug-2201-limit-does-not-bound-a-stalled-reader.md) has left.

**Proposed fix,** not attempted. Excuse the bytes that the delay has accumulated, instead of a time.

**Test.** `tests/open_bugs/bug_2903_stalled_reader_exceeds_receive_limit.py` is an expected failure.
