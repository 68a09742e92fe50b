# A C flush starves the receiving thread

## Problem

The C library held its connection's fair lock for the whole wait of a flush or a refused request. Next to a thread that looped a safe send and a flush,
a receiving thread got one event for each round trip. At 2,000 messages/s and a delay of 0.5 ms it was evicted as a slow reader. Receives also renew leases, so a waiting send could depose a leader.

## Options

| Option | Result |
| --- | --- |
| All calls poll the connection's descriptor without the lock | Not built. A receive consumes the edge that a flush needs, and a flush that signals the descriptor again never sleeps |
| Each call wakes the waiters if the credit has changed | Not built. It adds work to each receive, and `is_daemon_full` can change twice between two comparisons |
| A second lock for requests and flushes | Not built. A receiving thread that replies would still get one call for each round trip |
| Each waiting call has its own edge-triggered epoll on the raw descriptors | Chosen. The kernel gives every epoll its own edge, so the receive path is unchanged. The receiver got 49,661 of 49,680 messages, the rest being in flight, next to 2,250 flushes |

Refused requests wait in a queue, which keeps the call order. A flush awaits only the requests before it, or concurrent senders could starve it.
A waiter costs three descriptors, and a connection keeps one for its next wait.

## What remains

- With the socket transport, a frame that the kernel has taken in part is completed under the lock. That waits only for the daemon's next read, not for the cluster, and a paused daemon delivers nothing meanwhile. The first version of the regression test hit this with 60 KB frames.
- Shared memory has one wake-up threshold. A later flush can raise it, which delays an earlier one until the later confirmation, or the next liveness check.

Go releases its mutex in `waitUntil`, and its request slot before a flush waits. Java waits on a `Condition`, and TypeScript has no lock. None has this bug.

`test_unread_send_delays_no_receive_of_another_thread` is the expected failure of the partly written frame. The later flush has none.
