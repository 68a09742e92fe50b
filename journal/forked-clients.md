# Connections across `fork`

One `send` in a Python child read the shared socket, and the parent silently missed half of its messages. A child's copy of the socket also kept the connection open
after the parent's `close` or exit. In Rust the child shares the queues too, and dropping an `AsyncConnection` there removed the parent's descriptor from tokio's epoll.

| Option | Result |
| --- | --- |
| `getpid` in each call | A system call per send and receive, where shared memory has none. Not built |
| A fork handler alone | Misses a raw `clone`, and in Python any `fork` from C |
| `MADV_DONTFORK` on the queues | The child crashes instead of getting an error, and the socket is unprotected. Not built |
| A page with `MADV_WIPEONFORK` alone | Detects every child, but a parent that crashes stays connected while a child lives |
| **The page, a fork handler and `shutdown` on close** | One load per call in Rust, and 76 ns in Python |

The handler closes the child's sockets. Rust replaces them with `dup3`, since their owners still close them. Removing the check, the handler, the `shutdown` or the
skipped deregistration each fails the Rust test.

One case remains: after a fork that runs no handler, a parent that is killed stays connected until the child exits. Linux has no close-on-fork flag.
