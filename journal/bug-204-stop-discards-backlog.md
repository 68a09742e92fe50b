# 204: a graceful stop discarded the backlog of a client that kept reading

**Found by** an independent test of client connections (a model), on 1f108d6.

**Symptom.** A Python client that read 250 messages per second got 900 of 2,130 flushed messages, and then `daemon_stopped`.

**Cause.** The daemon took its own writes as the client's progress, but wrote only on `EPOLLOUT`, which needs three quarters of the buffer free. A library also reads 64 KiB at once, so a slower client makes no read in 1 s.

**Fix.** At each deadline the daemon first writes. It waits for 2 s in any case, for 10 s after each read from a blocked output, and for at most 60 s. It has left the cluster before that wait.
[715](bug-715-stop-after-burst-discards-backlog.md) raised the 2 s to 10 s.

**Cost.** A stalled client with a backlog delays the exit by 2 s instead of 1 s, and a slow one by up to 60 s.

**Test.** `stop_waits_for_a_reader_while_it_reads_and_has_a_bound`: without the fix, the reader got 516 of 2,000 messages.

**Runs.** On cd8798c, the reproducer held in 3 of 3 runs.
