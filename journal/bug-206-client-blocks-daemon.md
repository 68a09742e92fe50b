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
| `MADV_REMOVE`, `fallocate` | **Open.** They take the file's lock, which a client holds during a `write` to it. It can prolong that with a buffer in a FUSE mount of its own |
| The close of the listener, and before Linux 6.9 the kernel's collection of descriptors in flight | **Open.** Either can make the last close of a passed descriptor. The first happens only at the exit, or after the socket file was deleted |

**Runs.** On cd8798c, each reproducer held in 3 of 3 runs. The tests fail with the fix disabled.
