# 4723: a reconnection behind a backlog took five receives

**Found by** an independent test of the clients (a model), with real daemons.

**Symptom.** A resuming worker with jobs of 25 s got `expired` after a restart of 1 s. It is a remainder of [4020](bug-4020-backlog-delays-reconnection.md).

**Cause.** Each receive made one step: two checks for a hangup, the retry delay, and the start and the end of the attempt.

**Fix.** A check is overdue if the last one is over a second old. It then acts at the first hangup, and skips the retry delay. If a backlog remains, it waits up to 0.1 s for that one attempt. Frequent receives keep the ordinary path.

**Options not taken.** A background reconnection does not fit Rust and Python, whose state belongs to the caller. A wait for several attempts would block an event loop throughout an outage. One attempt ends at once, unless a daemon accepts the connection and does not answer.

**Cost and limits.** Such a receive can exceed its timeout by 0.1 s. At first it also blocked event loops ([4972](bug-4972-overdue-receive-blocks-event-loop.md)). Go holds the connection's mutex. TypeScript cannot block, so it delays the event instead, and a shorter timeout ends that delay.
A reader needs one receive between the daemon's return and the cursor's expiry. It needs two after a slower handshake, if it polls without a backlog, or if it polls in Rust or C.

**Tests.** `test_one_receive_after_a_long_job_reconnects` and `test_unanswered_handshake_does_not_block_the_backlog` run in every library.
