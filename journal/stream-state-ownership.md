# Who owns the state of a client's stream

**Problem.** A resuming client has two positions in its stream: that of the application, and that of the library, which a `send`, `flush` or `close` advances in order to reach the next connection.
The cursor, the members, the denials and the target of a `flush` were read from the current connection, which is at the second position. That one mistake caused bugs 2603, 2606, 2701, 2705, 2710 and 2711.

| State | Owner now | Changes when |
| --- | --- | --- |
| Members | The reconnecting connection. Its connections track no views | `receive` returns a view, `Connected` or `ConnectionLost` |
| Cursor | The first unreceived event, as before. From the start of `close`, a copy | An event is received |
| Denials | One count or flag for all connections | A call reports them all |
| What a `flush` covers | The queue of calls, and then the connection that has every byte of them | |

| Rejected, on paper | Problem |
| --- | --- |
| A copy of the members in each read-ahead entry, as for the cursor | Memory of groups times views |
| A second table for the application, beside the connection's | It doubles the memory and the work of each view |
| A cursor that only returned events advance | It needs the rule for tail markers a second time, and would not pass the messages that an election consumes |
| A Python `flush` that repeats whenever its connection has ended | A flush that a stopping daemon has confirmed would wait for the next daemon |

Rust's `get_connection().get_members()` is in existing programs. So the table moves into each new connection and back at its end, and only the reconnecting connection updates it.
`ReconnectingConnection::get_members` also answers between two connections, which C needs.

**Changed behavior.** A reconnecting connection no longer lists the members of an election's group, which no document offered. Its members and cursor remain after `close`.

**Cost.** Each received event has one more test of its type. These are µs per operation for 100-byte messages on a plain connection, from each library's measurement program: the range of 5 alternating runs, before and after all fixes of the libraries.
The machine was overloaded, so the runs differ by up to a factor of 3, and exclude only a large cost. Rust, C and reconnecting connections were not measured.

| Library | Send, before | After | Receive, before | After | Round trip, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| Python | 4.6 to 7.0 | 4.4 to 6.9 | 2.3 to 4.4 | 2.5 to 4.5 | 121 to 205 | 82 to 197 |
| TypeScript | 6.1 to 8.7 | 5.7 to 7.9 | 1.7 to 2.1 | 1.4 to 2.1 | 116 to 195 | 121 to 141 |
| Java | 2.9 to 4.2 | 3.6 to 4.2 | 0.4 to 1.4 | 0.4 to 0.9 | 109 to 179 | 92 to 187 |
| Go | 4.0 to 5.1 | 4.2 to 5.4 | 0.5 to 0.9 | 0.7 to 0.8 | 62 to 112 | 93 to 160 |
