# 1050: `flush` succeeded although sends were denied

**Found by** an independent check of clients' records against the promises (a model), on 0998031. It was a regression of the fix of [304](bug-304-unreported-denial.md).

**Symptom.** A socket client with three denied sends was evicted as a slow reader. Its last receive returned `SendsDenied` instead of the notice, and its `flush` then succeeded.

**Cause.** A receive reported the discarded denials before the final error, and so used up the one report of `flush`. The documents of 1f108d6 list only the final errors after the last event, and `SendsDenied` only for `flush`.
So the program took the error for the end, and the `flush` for proof that every send was ordered. In Python the exception had no `group`, and `flush` succeeded likewise.

**Wrong guess.** The fix of [961](bug-961-send-hides-discarded-denial.md) was suspected. It had only adapted one caller to the same cause.

**Fix.** A plain connection behaves as in 1f108d6: a receive returns the final error, and `flush` reports the denials.
A reconnecting connection keeps the report in its receive, because no `flush` covers its earlier connection. That needs an upgrade step, which the changelog lacked.

**Rejected.** The daemon cannot always keep the denials for the notice, because an eviction can fall between two fragments. The library cannot build a `SendDenied` for each, because it knows only their number.

**Cost.** On a plain connection, a program that never flushes learns of the eviction, but not of the discarded denials.

**Test.** `test_denial_behind_the_backlog_of_a_slow_reader_is_reported` now requires the notice and then a failing `flush`, and fails without the fix in the four socket variants.
It also pauses the daemon during the sends: a Rust send could read the whole backlog ahead, so that no denial was discarded.
