# 4972: overdue receives blocked an event loop

**Found by** an independent test of the libraries (a model), with real daemons.

**Symptom.** 20 resuming asyncio workers blocked their loop for 2 s, repeatedly, while their daemon had no quorum. A leader in that loop lost its term. tokio had it too.

**Cause.** The fix of [4723](bug-4723-reconnection-needs-several-receives.md) blocked for 0.1 s in every overdue receive, also for an attempt that was seconds old. A daemon that starts without a quorum accepts connections and does not answer.

**Fix.** Every library waits only for a new attempt. Python waits through its scheduler, and tokio in its pool for blocking calls, because a runtime can lack timers. In Rust and C, `try_receive` and a timeout of 0 never wait.

**Cost.** Such a polling reader needs two receives to reconnect.

**Tests.** `test_overdue_receive_does_not_wait_for_an_earlier_attempt` runs in every library. `test_asyncio_runs_other_tasks_during_the_wait_for_a_handshake` has no counterpart for tokio.
