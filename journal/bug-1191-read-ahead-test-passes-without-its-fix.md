# 1191: the test of bug 960 passed without its fix

**Found by** a review of the replaced tests (a model), which disabled the fix of [960](bug-960-stop-after-read-ahead.md) in Python.

**Symptom.** `test_stop_waits_for_a_client_that_receives_what_its_flush_has_read` still passed. The product was not affected.

**Cause.** It checked only the payloads. Since 4b8c47a, a daemon that exits without waiting passes those in a file.

**Fix.** In the socket variants, the test asserts that the daemon still runs after 13 s. Both Python variants now fail without the fix of 960. It was not disabled in Rust.
