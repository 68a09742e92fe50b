# 4973: the read-ahead of a replay blocked an event loop

**Found by** an independent test of the libraries (a model), with real daemons.

**Symptom.** One asyncio receive decoded 200,000 replayed messages in 1 s. A leader in that loop lost its term.

**Cause.** The read-ahead of [4720](bug-4720-replay-expires-behind-backlog.md) had a limit in bytes, and none in time.

**Fix.** Python yields to other tasks and threads every 10 ms. In TypeScript, one receive reads ahead for at most 20 ms.

**Limit.** The Python receive itself still takes that second. The other libraries have no limit in time, so tokio blocks while it decodes up to half of the queue.

**Test.** `test_asyncio_runs_other_tasks_during_a_read_ahead`. TypeScript's limit has no test.
