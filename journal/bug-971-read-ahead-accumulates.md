# 971: `flush` failed with `ReceiveBufferFull` during a catch-up

**Found by** an independent test of the latest fixes (a model), on c6c57c5, with the script `read_ahead_accumulates`. It was a regression of 3ef02bc, the first fix of [960](bug-960-stop-after-read-ahead.md).

**Symptom.** After a pause of its daemon, 6 to 15 of a Python client's 30 flushes failed, although it received 2 MB before each.

**Cause.** That fix replaced every 64 KiB that the application took. So the buffer never shrank while the daemon had a backlog, and the read-ahead of each `flush` added up.

**Fix.** A receive replaces at most 64 KiB a second.

**Second fix, in Rust.** Each send, liveness check and `flush` read until the socket was empty. A daemon with a backlog refills it as fast, so one send could fill the buffer, and the next `flush` failed.
These reads now end after 640 KiB, unless a confirmation is still awaited. In 3 pairs of simultaneous runs on 2 cores, 0, 7 and 3 flushes failed instead of 5, 7 and 11.

**Remaining.** The script still fails at times, as it does with the library before 3ef02bc, and did with the Rust library then. A `flush` during a catch-up probably waits behind more events than the receive limit, for which this error is the documented result.
Withholding events during a `flush` was rejected on paper. The daemon cannot tell whether that call has timed out, or whether another task receives, so it would stall readers. A fix needs a receive window in the client protocol.

| Python library, 5 runs at a load average of 40 to 76 | Failed flushes in each run |
| --- | --- |
| Before 3ef02bc | 0, 0, 1, 1, 1 |
| With 3ef02bc | 3, 4, 4, 6, 14 |
| With this fix | 0, 0, 0, 1, 1 |

In earlier runs beside other load, up to 4 failed with this fix, 3 before 3ef02bc, and 8 in the only run of the Rust library.

**Test.** `buffered_events_are_replaced_only_after_an_interval_and_by_their_own_size`, and `test_buffered_events_are_replaced_only_after_an_interval`. Each fails without the interval, and also with the threshold of 64 KiB that caused bug 973.
`request_reads_past_one_socket_buffer_only_for_a_confirmation` fails without the second fix.
