# 2705: a resuming Python `flush` passed an earlier waiting send

**Found by** the independent test of the libraries (a model).

**Symptom.** The flush succeeded without a daemon, while another task's send waited for the first connection.

**Cause.** Its test for idleness took the one queued call for the flush itself. The fix of [bug 2710](bug-2710-python-flush-confirms-old-connection.md) removes that test.

**Test.** `test_flush_waits_behind_a_send_that_waits_for_the_first_connection` failed in Python without the fix, and also runs in Go, Java and TypeScript. Rust has no concurrent calls, and C's flush covers only accepted requests, as its header states.
