# 4305: a Java `send` that threw `OutOfMemoryError` was delivered

**Found by** the independent test of the changed libraries (a model).

**Symptom.** With `resume`, a send read a large message ahead on a full heap. The program freed memory and repeated the send, and the message arrived twice.

**Cause.** Only the library's own exceptions removed the request from the queue, so a later call wrote it.

**Fix.** Any unchecked exception or error removes it. If it is partly written, the connection ends, so that the daemon discards it.
After the last byte, a send allocates nothing: its entry in the log exists before the write, and its id is not boxed. An `OutOfMemoryError` in the work that follows for other requests no longer fails the call.

**Test.** `FailedRequestTest` throws the error where a request reconnects, and just after one is written. Both failed without their fixes. No test counts the allocations.
