# 4723: a reconnection behind a backlog took five receives (open)

**Found by** an independent test of the clients (a model), with real daemons.

**Symptom.** A resuming worker with jobs of 25 s got `expired` after a restart of 1 s. It is a remainder of [4020](bug-4020-backlog-delays-reconnection.md).

**Cause.** Each receive made one step: two checks for a hangup, the retry delay, and the start and the end of the attempt.

**A fix that was [undone](bug-4970-read-ahead-regressions.md).** A check is overdue if the last one is over a second old. It then acts at the first hangup, and skips the retry delay. If a backlog remains, it waits up to 0.1 s for that one attempt. Frequent receives keep the ordinary path.

**Test.** `test_one_receive_after_a_long_job_reconnects` is the expected failure, in every library.
