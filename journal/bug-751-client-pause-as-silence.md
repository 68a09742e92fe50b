# 751: a Python client's own pause counted as the daemon's silence

**Found by** an independent test of the clients (a model) or a reading of the code. It may be one of 611 and 613 to 618, whose reports were lost. This entry is based on the change and its test.

**Symptom.** `DaemonSilentError` from a healthy daemon, if the process paused during a read.

**Cause.** Progress was dated with a time from before the read.

**Fix** (e5aaabc). The clock is read after the read.

**Test.** `test_pause_of_the_client_during_a_read_is_not_silence` fails without the fix.
