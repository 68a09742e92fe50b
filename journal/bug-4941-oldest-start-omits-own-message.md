# 4941: a client that resumes from the oldest message misses its own (open)

**Found by** an independent check of the record (a model), with real daemons. 0.3.0 has it too.

**Symptom.** A resuming client subscribed from the oldest message, and sent. Faults kept its replay without a page for 19 s, and its daemon stopped. Its next connection lacked 249 of its own messages, without `HistoryUnavailable`.

**Cause.** The client has no cursor before its first `Progress`, so its next connection starts from the oldest message again. What has expired meanwhile is no gap for that start.
The libraries hold sends until that `Progress` only after a subscription from now. The test shows it in Python, and Rust has the same condition in `is_awaiting_cursor`.

**Proposed fix,** not attempted. Hold the sends after a subscription from the oldest message too, in every library. A send would then wait for the search of the oldest position, which an unreachable daemon can prolong.

**Test.** `tests/open_bugs/bug_4941_oldest_start_omits_own_message.py` is an expected failure.
