# 2606: a `flush` reported the denial of an earlier `flush`

**Found by** the independent test of resumption (a model).

**Symptom.** After denials on two connections, two flushes failed, although the second covered only a delivered send. A retry duplicated that.

**Cause.** The current connection's error ended the first flush before it had taken the denials of the earlier connection.

**Fix.** Python and Rust add both, and fail once. See [the ownership of a stream's state](stream-state-ownership.md).

**Test.** `test_one_flush_reports_the_denials_of_two_connections` failed in Python, Rust and C without the fix.
