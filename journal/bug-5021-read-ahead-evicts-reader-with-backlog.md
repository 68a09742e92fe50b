# 5021: the read-ahead gets a reader with a long backlog evicted

**Found by** an independent test of the libraries (a model), with real daemons. It is the rest of [4970](bug-4970-read-ahead-evicts-fast-reader.md), in all six libraries. Those of 0.3.0 do not have it. It is open.

**Symptom.** A resuming reader at 1.25 times its group's rate had 400 messages to take when its daemon crashed. Its next connection ended with `slow_reader`. With shared memory that happened twice, and 192 of 500 sends failed with `ReceiveBufferFull`. No message was lost.

**Cause.** The read-ahead ends the replay early, so the receive limit applies. With that backlog, the refill then reaches half of the queue's size, and the library stops reading. The tester proposes to read only as many bytes as the application has taken, or to remove the read-ahead.

**Test.** `tests/open_bugs/bug_5021_*.py` is an expected failure, for Python. Its control sends the backlog after the crash, and holds.
