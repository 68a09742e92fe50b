# 2701: the last cursor was wrong after `close`

**Found by** the independent test of the libraries (a model). The test of resumption found it as bug 2603.

**Symptom.** A successor that started at the cursor of a closed client repeated or silently missed messages.

**Cause.** `close` discards the read-ahead events, which held the application's cursor, and can reconnect. The getter then used the library's position or the last connection's start.

**Fix.** Python, Go, Java and TypeScript copy the cursor when `close` begins. Rust and C consume the connection. See [the ownership of a stream's state](stream-state-ownership.md).

**Test.** `test_successor_continues_after_the_cursor_of_a_closed_client`. Without the fix, all of its cases failed in Python, Java and TypeScript, and those with a reconnection in Go. It also requires the members after `close`.
