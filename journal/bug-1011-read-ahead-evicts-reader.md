# 1011: a socket reader was evicted in a catch-up after it had sent

**Found by** an independent test of the clients (a model), on b5949a3, with the script `read_ahead_evicts_fast_reader`. It was a regression of dbf6796, the fix of [971](bug-971-read-ahead-accumulates.md).

**Symptom.** A reader took 3.6 MB/s of a group's 3 MB/s. During the catch-up after its daemon's pause, it sent 150 small messages, and got `slow_reader` 6 s later.

**Cause.** The sends read up to 8 MiB ahead, and the library then read only 64 KiB a second. The backlog in the daemon thus dropped and grew again, and the daemon required a new minimum within 5 s.

**Fix.** The daemon tracks the backlog that a reader at exactly its groups' rate would have. A socket client counts as shrinking its backlog while it reads, and is ahead of that by more than the socket's buffer. The lead counts up to the receive limit, which bounds a library's read-ahead.
Counting every read as progress was rejected on paper, because a reader just below its groups' rate would keep a whole catch-up in memory for minutes.

**Wrong guess:** that the socket is full at each heartbeat. It is refilled only once three quarters are free, so a margin of 128 KiB let a reader at 90% of the rate stay.

**Cost.** A socket client that becomes slow after it has been fast is evicted when its backlog has grown by its limit, which can take over 5 s.

**Test.** `socket_reader_that_has_read_ahead_may_read_slowly_until_its_group_has_caught_up` fails with the fix disabled.
