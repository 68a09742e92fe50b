# 4300: a Rust or C `close` sent a second PREDECESSOR

**Found by** the independent test of the changed libraries (a model).

**Symptom.** A resuming client closed while it awaited an OUTCOME. The daemon ended the connection with `protocol_violation`, and `close` connected once more. No message was lost.

**Cause.** The fix of 2713 replaced the whole `Resumption` at the start of `close`, including the flag that the connection has requested the outcome.

**Fix.** `forget_targets` keeps that flag.

**Test.** `test_close_does_not_repeat_the_request_for_the_outcome` runs in every library with a socket, and failed in Rust and C without the fix.
