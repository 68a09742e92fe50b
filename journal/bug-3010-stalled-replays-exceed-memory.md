# 3010: no limit counts the memory of a stalled replay's targets (open)

**Found by** an independent test at the system's limits (a model), with real daemons.

**Symptom.** 1,500 connections each began a replay with 4,000 prefixes, and read nothing. Their daemon had 1,788 MiB, against documented bounds of 830 MiB.

**Cause.** A replay has three copies of its groups and prefixes, also of refused ones: in the subscriber, the history's filter and its matcher. The send buffer counts the request only until it is ordered.

**Proposed fix,** not attempted. Charge them to the receive budget, and free the history's copies while the replay is paused.

**Test.** `tests/open_bugs/bug_3010_stalled_replays_exceed_memory.py` is an expected failure.
