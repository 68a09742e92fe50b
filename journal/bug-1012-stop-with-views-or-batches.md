# 1012: a stop discarded the backlog of a Python client that received views or batches

**Found by** an independent test of the client libraries (a model), on b5949a3, with the script `stop_after_read_ahead_variants`. The case with views was a regression of the fix of [971](bug-971-read-ahead-accumulates.md).

**Symptom.** A client that took 120 KB/s got 0 to 432 of 2,000 flushed messages after 600 joins, and about 2,400 of 4,000 with `receive_batch`.

**Cause.** As in [960](bug-960-stop-after-read-ahead.md), the daemon saw no read while the application took buffered events. The library counted a view of 3 KB as 30 bytes, and omitted a message's names.
`receive_batch` returned the whole buffer, so its next call came 17 s later.

**Fix.** The count includes members and names. The Rust library counts whole frames, and has no batches.

**Failed attempt.** A batch with the events of only one read passed the script, but caused [1060](bug-1060-small-batches-evict-reader.md), and was undone.

**Cost.** Decoding and taking a single message of 100 bytes took 1.8 µs instead of 1.6 µs, without the socket and the lock.

**Test.** `test_receives_replace_as_many_bytes_as_they_take` fails without the fix with views and with long names. With views, the script holds in 3 of 3 runs.

## Batches

**Cause.** No timeout can distinguish a hung client from one that processes a large read. The same holds for one large message, in both libraries ([1112](bug-1112-stop-during-large-message.md)).

**Fix.** Where a stopping daemon discarded a socket's backlog, it now copies it to a memfd, and passes that with the notice. Both libraries read it before they report the notice. If the file does not fit the receive budget, the daemon waits for up to 60 s.

**Rejected on paper.** A wait in proportion to the bytes read would last 60 s for almost every client that hangs. A batch size that adapts to the application's rate fails when that rate drops. A larger socket buffer needs `net.core.wmem_max`.

**Cost.** One capability bit, and `recvmsg` instead of `recv` in the libraries. A hung socket client keeps its backlog in memory after the daemon's exit, as a shared-memory client does. Beyond the budget, it delays the exit by 60 s instead of 10 s.

**Not covered.** The other notices, which state that events can be missing.

**Test.** `test_backlog_outlasts_a_stopped_daemon` runs in all six variants, and fails without the fix in the four with a socket. It replaces the expected failure, which required small batches.
The daemon's `backlog_file` tests cover fragments and the budget, and `test_batches_include_the_backlog_file_before_the_notice` covers `receive_batch`.

## Shared memory, and clients at their descriptor limit

**Found by** reading (a model), during the fix above.

**Causes.** A queue outlasts the daemon, but holds only `receive_limit_bytes`, so a stop discarded the rest of a catch-up after 10 s without a read.
The kernel discards a passed descriptor if the receiver has no free one.

**Fix.** A shared-memory client gets the file too, through its socket. The daemon passes each file twice. A library that loses the first copy closes the process's spare descriptor, copies the file to memory, and opens the spare again for its next connection.

| Option | Why it was rejected on paper |
| --- | --- |
| Append to a larger queue file | Its size is sealed, and a queue that has wrapped cannot continue at its end |
| Pass an empty file in the handshake | Each connection would take one more descriptor, which breaks programs near their limit |
| Peek before each read | It doubles the system calls of every receive |
| Receive in a thread with its own descriptor table | Sandboxes deny `unshare`, and Python's garbage collector could close descriptors in that thread |

**Incomplete first fix.** With three connections on three threads, one lost its file in 1 of 3 runs on real daemons, because another's read had taken the spare descriptor.
A library now peeks for the second copy, and retries for 1 s. A connection that gets the process's last descriptor also copies its file. Test: `test_backlog_file_arrives_if_another_thread_briefly_has_the_spare_descriptor`, for Python only.

**Cost.** One descriptor in each client process. A hung shared-memory client whose file does not fit the budget delays the exit by 60 s instead of 10 s.

**Tests.** `backlog_beyond_a_queue_outlasts_the_daemon`, `backlog_file_continues_the_fragments_in_a_queue` and `test_backlog_outlasts_a_stopped_daemon_if_the_client_has_no_free_descriptor` fail without the fix.

**Still open.** Each client needs its own copy. If those exceed their part of the budget, a client that reads nothing for 60 s misses the rest: `backlogs_whose_copies_exceed_the_budget_outlast_the_daemon` is an expected failure.
One file for all would show a client the messages of groups that the access rules deny it.

No fix exists with one file for each client. Two files share no page, and a client can read all of its file, so clients that differ in one event need separate files.
n such backlogs of b bytes thus need n × b bytes, although the daemon has stored them in about b. That exceeds any budget for a large n, so the daemon must exceed its budget, keep running, or discard events.
[1514](bug-1514-stop-limit-discards-reading-clients.md) keeps it running for longer. The argument does not exclude these options, which were not built:

| Option | Why it was rejected on paper |
| --- | --- |
| One file for each set of recipients, and an index for each client | Both libraries would have to merge an unbounded number of descriptors, even at the descriptor limit |
| Files on a disk | They would store payloads that are otherwise only in memory, and a full or slow disk would block the stop |

## A spare descriptor that another thread keeps

**Cause.** The application can take the spare descriptor between its close and the read, and keep it for over 1 s. Any further descriptor that the library frees has the same race.

**Fix.** After those retries, a new thread gets its own copy of the descriptor table with `close_range`, frees one entry there, and copies the file. Only a connection that would otherwise lose its file runs that code.
That answers the objections above: the usual container profiles allow `close_range` where they deny `unshare`, which was not tested, and Python disables its garbage collector meanwhile.
Retrying without a limit was rejected on paper, because a process that never frees a descriptor would never get its notice.

**Cost.** The Python library imports `ctypes` if it exists, which takes 3 ms.

**Tests.** `test_backlog_outlasts_a_stopped_daemon_if_the_spare_descriptor_is_unusable` has four socket variants of both libraries, and fails without the fix.

**Still open.** Without `close_range`, or with the green threads of gevent, the file is lost. `test_backlog_file_arrives_if_another_thread_keeps_the_spare_descriptor[False]` is an expected failure.

**Resolution.** The two remainders above still lose events, but the notice is then `slow_reader`. See [the rule for a backlog at its notice](backlog-at-the-notice.md), which also replaces the expected failures.
