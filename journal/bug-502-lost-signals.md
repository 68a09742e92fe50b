# 502: HTTP requests displaced reloads, stops and the watchdog

**Found by** an independent test of the limits (a model), with the script `metrics_requests_lose_signals`.

**Symptom.** With 200 connections on the metrics port, a third of the reloads exited with 0 and changed nothing, the watchdog notifications ended, and SIGTERM was sometimes ignored.

**Cause.** All threads shared one queue of 64 calls into the event loop, and up to 256 HTTP threads could fill it. A full queue failed the call, which the signal threads took for the end of the loop.

**Fix** (3911ad6). Signals, the watchdog and the memory release use `run_command`, which has a queue of its own, waits for space, and fails only if the loop has ended.

**Rejected.** A blocking send on the shared queue competes with the HTTP threads for each free entry. A larger queue is no bound, because a call stays queued after its HTTP thread has timed out.

**Cost.** None measurable.

**Test.** `event_loop::control::tests::command_is_queued_although_queries_have_filled_their_queue`.
