# 2401: a resuming client missed messages after its first join

**Found by** a review of the six libraries.

**Symptom.** A resuming client joined its first group and sent to it, while its daemon was paused for longer than the silence timeout. The message was ordered, and the client never received it, without `history_unavailable`. It would have missed a reply too.
By reading, a crash between the daemon's read of those requests and its write of the first PROGRESS has the same effect.

**Cause.** A client has no cursor until that PROGRESS, so its next connection subscribed from the present. The outcome correctly said that the send needed no repetition.

**Fix.** After a subscription without a start in the past, sends wait for its first PROGRESS. That is one exchange with the local daemon, and only once for a client that keeps a group.

| Rejected, on paper | Problem |
| --- | --- |
| Report `history_unavailable` if such a send was ordered | It announces a loss that can be avoided |
| A position in WELCOME | It expires on a connection that first joins after a minute |
| A PROGRESS after each WELCOME | It would be a cursor beyond a replay that has not started |
| The daemon discards the requests if it cannot write the PROGRESS | An accepted send must be ordered even after its client's exit |

**Test.** `test_send_after_the_first_join_is_received_although_that_join_had_no_answer` failed in all 11 implementations without the fix.

## Two smaller bugs of the same review

- Rust and Python reported a denial twice: a flush reported its count, and a later request that read ahead to the next connection counted its event again. `test_denial_that_a_flush_has_reported_fails_no_flush_after_a_crash` failed in their six implementations.
- In Java, a flush that failed for an unknown outcome which another call had reported threw a `NullPointerException` in the I/O thread, and that ended the connection.
