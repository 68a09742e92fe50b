# 2713: a resuming Rust or C `receive` failed with a refusal

**Found by** the independent test of the libraries (a model).

**Symptom.** With the socket transport and a subscription of about one socket buffer, `receive` returned `Refused(SendWindowFull)` at a reconnection.

**Cause.** PREDECESSOR was written once, directly after the SUBSCRIBE that had filled the socket.

**Fix.** It is pending like the resent messages, and the socket's next edge repeats the write.

**Test.** `test_reconnection_continues_if_the_subscription_fills_the_socket` failed in Rust and C without the fix.
