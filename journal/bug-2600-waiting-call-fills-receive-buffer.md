# 2600: a program that answers each message fails in a long replay (open)

**Found by** the independent tests of resumption (2600), of the libraries (2702) and of the manual (3101, 3102), all by models.

**Symptom.** On the socket transport, `send` or `flush` fails with `ReceiveBufferFull` during a replay or burst that exceeds the receive limit. A worker that flushes before it stores its cursor repeats one job at every start.

**Cause.** A call that waits for a credit reads the socket, and must keep the events before it. The daemon takes those reads for the application's pace, and continues. Bug 971 has the same cause.

**Not attempted yet.** The planned fix is a receive window in the client protocol, beyond which the daemon writes control frames but no event.

**Test.** `test_worker_flushes_its_first_result_in_a_long_replay` is an expected failure with a socket, and passes with shared memory.
