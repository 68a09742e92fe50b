# 1012: a stop discarded the backlog of a Python client that received views or batches (partly open)

**Found by** an independent test of the client libraries (a model), on b5949a3, with the script `stop_after_read_ahead_variants`. The case with views was a regression of the fix of [971](bug-971-read-ahead-accumulates.md).

**Symptom.** A client that took 120 KB/s got 0 to 432 of 2,000 flushed messages after 600 joins, and about 2,400 of 4,000 with `receive_batch`.

**Cause.** As in [960](bug-960-stop-after-read-ahead.md), the daemon saw no read while the application took buffered events. The library counted a view of 3 KB as 30 bytes, and omitted a message's names.
`receive_batch` returned the whole buffer, so its next call came 17 s later.

**Fix.** The count includes members and names. The Rust library counts whole frames, and has no batches.

**Failed attempt.** A batch with the events of only one read passed the script, but caused [1060](bug-1060-small-batches-evict-reader.md), and was undone. The case with `receive_batch` is open.

**Cost.** Decoding and taking a single message of 100 bytes took 1.8 µs instead of 1.6 µs, without the socket and the lock.

**Test.** `test_receives_replace_as_many_bytes_as_they_take` fails without the fix with views and with long names. Its variant with batches is an expected failure. With views, the script holds in 3 of 3 runs.
