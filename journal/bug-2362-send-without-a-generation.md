# 2362: a resuming sender lost its message on an isolated daemon

**Found by** an independent test of 04cdbc74.

**Symptom.** One daemon of five was isolated for 25 s. Of 60 resuming senders that connected to it, 18 failed with an unknown outcome, and their messages were never delivered. The generation did not change.

**Cause.** After 9 s without a quorum, a daemon sends WELCOME with the generation 0, and then `no_quorum`. The library sent between the two, and later asked for the outcome of a connection of generation 0, which no cluster knows.

**Fix.** With `resume`, that WELCOME is a failed attempt, so nothing is written to the connection.

| Option | Verdict |
| --- | --- |
| Accept the send, and repeat it without a query | Rejected on paper. It is correct only while the daemon reads no request of such a connection, and `send` would report that a daemon has a message that it never reads |

**Tests.** `test_connection_without_a_generation_is_a_failed_attempt` has a mock daemon that delays the notice. It failed in all four socket implementations without the fix.

**Bug 2365** appeared once the attempts failed. Rust's bound on the events that a request reads ahead was 0 until the first connection, so one `ConnectFailed` made each request fail with `ReceiveBufferFull`.
No test had made a request before its daemon's start. `test_request_waits_for_the_first_connection` does, and failed in the four Rust implementations.
