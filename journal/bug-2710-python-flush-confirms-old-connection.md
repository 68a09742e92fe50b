# 2710: a resuming Python `flush` confirmed only the previous connection

**Found by** the independent test of the libraries (a model).

**Symptom.** A flush behind 200 waiting sends succeeded after a restart of the daemon. The next daemon's crash then lost about 100 of them.

**Cause.** The flush chose its connection first, and then waited for the earlier calls. Their sends moved to the next connection, and the old one had confirmed all that it had.
A single thread had the same result if a connection ended within a resent frame, which was not yet part of the flush's target.

**Fix.** The flush first becomes the oldest call. It then reconnects and resends until one connection has every byte, and takes its target from that connection in the same step.
A check of the send log after the wait would not have covered joins and leaves. See [the ownership of a stream's state](stream-state-ownership.md).

**Tests.** `test_flush_covers_the_waiting_sends_that_move_to_the_next_connection`, and for every library with a socket, `test_flush_waits_for_a_resend_that_a_connection_has_left_incomplete`. Both failed in Python without the fix.
