# 4941: a client that resumed from the oldest message missed its own

**Found by** an independent check of the record (a model), with real daemons. 0.3.0 has it too.

**Symptom.** A resuming client subscribed from the oldest message, and sent. Faults kept its replay without a page for 19 s, and its daemon stopped. Its next connection lacked 249 of its own messages, without `HistoryUnavailable`.

**Cause.** The client has no cursor before its first `Progress`, so its next connection starts from the oldest message again. What has left the history meanwhile is no gap for that start.
The libraries held sends until that `Progress` only after a subscription from now.

**Fix.** Every library also holds them after a subscription from the oldest message. That `Progress` precedes the first replayed message, so no send waits for the replay.

**Cost.** A send and a flush wait for the search of the oldest position, which an unreachable daemon can prolong.

**Tests.** `test_send_waits_for_the_first_progress_of_the_replay` runs in every library over a socket. `tests/open_bugs/fixed_4941_oldest_start_omits_own_message.py` has a real daemon.
