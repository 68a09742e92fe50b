# 3210: load on the metrics port failed the liveness probe

**Found by** the independent review of the assumptions about outside systems (a model), by reading.

**Symptom.** Any pod could get a daemon restarted, by keeping many requests open for a minute.

**Cause.** Each request made up to four calls into the event loop, whose queue refuses more than 64. The server closed connections beyond 256 threads, and cut off a request that had not arrived within 16 later connections.

**Fix.** The requests that wait for a page share one call, which starts after their arrival and at least 10 ms after the last. So the event loop's work does not depend on their number.
At the limit of threads, connections wait in the listener's backlog. A request may arrive within 128 later connections, and a response fits the socket's buffer, so a client that does not read keeps no thread.

A path for the probe that bypasses the event loop was rejected on paper, because the probe exists to detect a blocked loop. The chart has no NetworkPolicy, and a flood that fills the backlog of 4,096 still delays a probe.

**Cost.** Up to 10 ms for a request that follows another.

**Tests.** `burst_of_requests_queues_one_call_at_a_time_and_loses_no_connection`, and those in `shared_query.rs`.
