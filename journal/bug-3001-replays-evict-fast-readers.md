# 3001: concurrent replays exhaust the receive budget (open)

**Found by** an independent test at the system's limits (a model), with real daemons.

**Symptom.** 400 clients of one daemon resumed a group of 200 kB/s after 16 s, and each read 1.4 times as fast. 142 to 190 got `slow_reader`, and the daemon had up to 713 MiB. The same backlog without a replay took 53 MiB.

**Cause.** Each replay keeps a private copy of the live events that wait behind it. Its join is ordered once the rest fits half of that client's limit, regardless of the other replays. `ordercast clients` and the log omit those bytes.

**Proposed fix,** not attempted. Hold references to the shared frames, or order the join later if the budget is short.

**Test.** `tests/open_bugs/bug_3001_replays_evict_fast_readers.py` is an expected failure.
