# 971: `flush` failed with `ReceiveBufferFull` during a catch-up

**Found by** an independent test of the latest fixes (a model), on c6c57c5, with the script `read_ahead_accumulates`. It was a regression of 3ef02bc, the first fix of [960](bug-960-stop-after-read-ahead.md).

**Symptom.** After a pause of its daemon, 6 to 15 of a Python client's 30 flushes failed, although it received 2 MB before each.

**Cause.** That fix replaced every 64 KiB that the application took. So the buffer never shrank while the daemon had a backlog, and the read-ahead of each `flush` added up.

**Fix.** A receive replaces at most 64 KiB a second.

**Second fix, in Rust.** Each send, liveness check and `flush` read until the socket was empty. A daemon with a backlog refills it as fast, so one send could fill the buffer, and the next `flush` failed.
These reads now end after 640 KiB, unless a confirmation is still awaited. In 3 pairs of simultaneous runs on 2 cores, 0, 7 and 3 flushes failed instead of 5, 7 and 11.

**Remaining.** The script still fails at times, as it does with the library before 3ef02bc, and did with the Rust library then. A `flush` must read its credit, which follows a full socket buffer of up to 512 KiB, and the daemon then refills that buffer.
So a client that receives less than that between two flushes fills any bounded buffer, however its library reads. `flush_after_each_message_of_a_catch_up_can_read_its_credit` is an expected failure, with shared memory as its control.

**Failed attempt.** A Python prototype of `flush` peeked at the socket instead of reading it. It found its confirmation behind 20 KB of events. With a backlog of 1 or 4 MB, the socket's 508 KB lacked it after 3 s, because a full socket takes no credit either.
A fix therefore needs the daemon and the client protocol:

| Option | Why it was rejected on paper |
| --- | --- |
| The daemon withholds events during a `flush` | It refills the socket after each confirmation. Nor can it tell whether the call has timed out, or whether another task receives |
| The library's buffer may exceed the limit | It would hide a slow reader from the daemon, or have no bound |
| A receive window in the client protocol | It would work. But its updates queue behind throttled requests, so a mistake stalls or evicts a fast reader, whereas the present error loses nothing |

| Python library, 5 runs at a load average of 40 to 76 | Failed flushes in each run |
| --- | --- |
| Before 3ef02bc | 0, 0, 1, 1, 1 |
| With 3ef02bc | 3, 4, 4, 6, 14 |
| With this fix | 0, 0, 0, 1, 1 |

In earlier runs beside other load, up to 4 failed with this fix, 3 before 3ef02bc, and 8 in the only run of the Rust library.

**Test.** `buffered_events_are_replaced_only_after_an_interval_and_by_their_own_size`, and `test_buffered_events_are_replaced_only_after_an_interval`. Each fails without the interval, and also with the threshold of 64 KiB that caused bug 973.
`request_reads_past_one_socket_buffer_only_for_a_confirmation` fails without the second fix.

**Final fix.** The [receive window](receive-window.md). The daemon applies its updates when it reads them, so they do not queue behind requests. The expected failure now passes.
