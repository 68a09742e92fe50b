# 971: `flush` failed with `ReceiveBufferFull` during a catch-up

**Found by** an independent test of the latest fixes (a model), on c6c57c5, with the script `read_ahead_accumulates`. It was a regression of 3ef02bc, the first fix of [960](bug-960-stop-after-read-ahead.md).

**Symptom.** After a pause of its daemon, 6 to 15 of a Python client's 30 flushes failed, although it received 2 MB before each.

**Cause.** That fix replaced every 64 KiB that the application took. So the buffer never shrank while the daemon had a backlog, and the read-ahead of each `flush` added up.

**Fix.** A receive replaces at most 64 KiB a second.

**Remaining.** The script still fails at times, as it does with the library before 3ef02bc, and did with the Rust library then. A `flush` during a catch-up probably waits behind more events than the receive limit, for which this error is the documented result.

| Python library, 5 runs at a load average of 40 to 76 | Failed flushes in each run |
| --- | --- |
| Before 3ef02bc | 0, 0, 1, 1, 1 |
| With 3ef02bc | 3, 4, 4, 6, 14 |
| With this fix | 0, 0, 0, 1, 1 |

In earlier runs beside other load, up to 4 failed with this fix, 3 before 3ef02bc, and 8 in the only run of the Rust library.

**Test.** `buffered_events_are_replaced_only_after_an_interval_and_by_their_own_size`, and `test_buffered_events_are_replaced_only_after_an_interval`. They use the new interval, so they were not run without the fix.
