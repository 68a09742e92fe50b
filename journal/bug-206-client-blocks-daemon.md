# 206: any process that could open the socket could block its daemon

**Found by** an independent test of the limits and an independent review (models), on 1f108d6.

## The eventfd

**Cause.** A client shares the eventfd's counter and its `O_NONBLOCK` flag. Asynchronous I/O can raise the counter to its overflow value, at which even the daemon's write of 0 blocks.

| Option | Result |
| --- | --- |
| A socket or a pipe | Rejected on paper. Released libraries never read it, so it fills, and draining it needs a lock that the client can hold |
| An epoll descriptor around a private eventfd, or a timerfd | Rejected on paper. Released libraries write to the descriptor to wake themselves |
| A check before the write | Rejected on paper. The client can win the race |
| An empty `io_submit` with `IOCB_FLAG_RESFD` | Chosen. The kernel's own signal never blocks. It needs Linux 4.18, and clients need no change |

If `io_setup` is denied, the daemon logs a warning at its start and writes as before.

**Test.** `every_signal_to_a_client_is_an_edge_even_if_a_write_would_block`.

## Passed descriptors

**Cause.** A read without a control buffer closes the attached descriptors in the reading thread, and so does the close of a socket with unread ones. With `SO_LINGER`, that blocks for as long as the client chooses.

**Fix.** `clients/client_socket.rs` peeks before each read. It leaves bytes with descriptors in the socket, ends the connection, and has another thread close the socket. It does not use `SO_PASSRIGHTS`, so every kernel runs the same code.
Receiving the descriptors was rejected on paper, because the kernel closes those that exceed the descriptor limit in the reading thread.

**Wrong guess:** that a peek reports only the descriptors of the bytes that it returns. It also reports later ones, so earlier requests of such a client can be discarded.

**Test.** `passed_descriptor_ends_only_its_connection`.

## The other calls on what a client controls

| Call | Result, from reading |
| --- | --- |
| `send`, `shutdown`, `setsockopt`, `poll`, `FIONREAD`, `epoll_ctl`, `flock` | None waits for the client |
| `mmap`, `mremap` | Seals fix the files' sizes, and allow no further seal |
| `MADV_REMOVE`, `fallocate` | **Open.** They take the file's lock, which a client holds during a `write` to it. It can prolong that with a buffer in a FUSE mount of its own, or under `userfaultfd` if it has that privilege |
| The close of the listener | It closed the descriptors in its accept backlog. The exit and the repair of a deleted socket file now accept that backlog first. Test: `repair_of_the_socket_file_keeps_the_accept_backlog`, which blocked for 30 s without the fix |
| Before Linux 6.9, the kernel's collection of descriptors in flight | **Open.** Any close of a Unix socket can run it, and it can make the last close of a passed descriptor. No test can show it on the project's machines, whose kernels run it in a worker thread |

## The file lock, which stays open

`test_stalled_write_of_a_client_does_not_block_the_daemon` in `clients/conformance/test_queue_files.py` is an expected failure. The same write to another file is its control.
No client library calls `write` on a queue file. These options were rejected:

| Option | Why it was rejected on paper |
| --- | --- |
| A read-only descriptor, or `F_SEAL_FUTURE_WRITE` | Released libraries need a writable mapping of both queues |
| Queues in `memfd_secret` files, which have no `write` | They need Linux 5.14, count against `RLIMIT_MEMLOCK`, and cannot free a range of pages |
| A check of the lock before the call | Linux has none, and the client could win the race |
| Freeing pages in another thread | It would erase frames, unless the queue avoids the range until the call returns. One stalled client would also stop that thread for all others, so each call needs its own |
| The same, with a bounded wait in the event loop | A sweep frees the pages of up to 256 queues, each with two context switches then. On a busy host, a timeout would also keep memory that the receive budget counts on, and evict healthy clients |
| Another thread for closed queues only | The test would pass, but a client could stall the same call on an open queue |

**Failed attempt.** A prototype of the bounded wait passed both calls to a worker thread, waited up to 20 ms, and replaced a worker that had not answered. The expected failure then passed.
With 150 slow shared-memory readers, its 5,442 calls took 66 µs in the median and 1.2 s of 15 s in total. None timed out, and another client's p99 was 17 ms instead of 15 ms, in one run each. So the cost is no objection.
It was not kept, because it is unsafe after a timeout, which a busy host can cause without any client's help: the late call can erase frames that were written since, or hit another mapping at the same address.
A safe version must keep the mapping alive, block that queue's writes and `mremap`, keep its charge until the call returns, and bound the abandoned threads. That changes the queue's fast path and the receive budget, and was not built.

**Runs.** On cd8798c, each reproducer held in 3 of 3 runs. The tests fail with the fix disabled.
