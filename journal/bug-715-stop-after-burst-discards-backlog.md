# 715: a stop just after a burst discarded the backlog of a client that kept reading

**Found by** an independent test of client connections (a model), on bf408e7.

**Symptom.** A Python client that received 20 KB/s got 566 of 800 flushed messages, and then `daemon_stopped`.

**Cause.** The fix of [204](bug-204-stop-discards-backlog.md) waited 10 s only after a read from a blocked output. For the first such read it waited 2 s, and the library read 64 KiB every 3.2 s.

**Fix.** The first read also has 10 s.

**Cost.** A stalled client with a backlog in the daemon delays the exit by 10 s instead of 2 s. The daemon has left the cluster by then.

**Test.** `stop_waits_for_the_first_read_of_a_backlog`.
It fails with the fix disabled. The reproducer held in its one run, on cd8798c.
