# 1013: the tokio reconnecting `flush` never reported a paused daemon

**Found by** an independent test of the client libraries (a model), on b5949a3, with the script `tokio_flush_misses_silent_daemon`.

**Symptom.** `flush` still waited 40 s into the pause.

**Cause.** An event and the liveness timer shared one edge. `receive` took the edge and returned the event. An unread timer causes no further edge, and `flush` waited for one before it read the timer. So did a refused `send`.

**Fix.** After a receive has taken an edge, their first step examines the poller without waiting.

**Cost.** One system call in such a `flush` or refused `send`.

**Test.** `reconnecting_flush_detects_silence_after_a_receive_that_shared_its_edge_with_the_liveness_timer` fails without the fix. The script holds in 3 of 3 runs of each variant.
