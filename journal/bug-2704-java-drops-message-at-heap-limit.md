# 2704: Java's `receive` dropped a message at an `OutOfMemoryError`

**Found by** the independent test of the libraries (a model).

**Symptom.** The program freed memory and received again. The large message was missing, and the cursor passed it.

**Cause.** The session removed the frame before it had allocated the payload.

**Fix.** It advances after the decoding and the update of the members, so the next call returns the same event. Ending the connection would have lost the message without `resume`.
The few small objects that a reconnecting connection allocates after that point, for a view, are not covered. [4541](bug-4541-java-read-ahead-at-heap-limit.md) covers the read-ahead queue.

**Test.** `HeapLimitTest` runs a JVM with a heap of 48 MiB, and failed without the fix.
