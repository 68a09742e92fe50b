# 3009: slow replays fill their daemon's send buffer (open)

**Found by** an independent test at the system's limits (a model), with real daemons.

**Symptom.** 150 clients with 2,400 groups each replayed at 300 kB/s. Another client's message of 50 kB was not ordered in the 30 s of the run, although the cluster was idle. Messages of 200 bytes passed.

**Cause.** The SUBSCRIBE of a replay is ordered only near the replay's end, but occupies the send buffer from its start. Its groups count toward `max_membership_count` for as long.

**Proposed fix,** not attempted. Charge a deferred SUBSCRIBE to `request_budget_bytes` until it is submitted.

**Test.** `tests/open_bugs/bug_3009_slow_replays_fill_send_buffer.py` is an expected failure.
