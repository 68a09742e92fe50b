# 754: a partial Rust write reported a live daemon as silent

**Found by** an independent test of the clients (a model) or a reading of the code. It may be one of 611 and 613 to 618, whose reports were lost. This entry is based on the change and its test.

**Symptom.** `DaemonSilent` from a large send on a socket, although heartbeats arrived.

**Cause.** The wait counted only space in the socket as progress.

**Fix** (e5aaabc). It also reads heartbeats.

**Test.** `heartbeats_keep_a_partial_write_waiting` fails without the fix.
