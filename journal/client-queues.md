# The shared-memory queues between a client and its daemon

## Problem

The main job makes 1.5 million deliveries per second to 60,000 clients. Each client gets 25 per second, so its queue is
out of every cache and of the TLB at each delivery. The same queue must also hold megabytes for a client that pauses, and
carry 1 MiB payloads.

## Size and layout

| Option | Result |
| --- | --- |
| A small ring, with a backlog on the daemon's heap | Rejected on paper. A 1 MiB frame needs 16 wake-up round trips through 64 KiB, cannot be borrowed, and the backlog dies with the daemon |
| A sparse ring of the whole receive limit | Measured below as "no rewind". It keeps touching new pages |
| The same, restarting at offset 0 when empty | "Full mapping". Each 10 MiB mapping needs a page table page of its own |
| The same, mapping 64 KiB until more is needed (`mremap`) | Chosen |

One thread passed a 700-byte frame through each of 4,000 queues in random order, and swept 256 MiB to evict the caches
before each side. These are mean nanoseconds per delivery over 35 passes, as the range of three alternating runs, on a
32-vCPU AMD EPYC virtual machine at a load average of 14. Each row differs from the first by one change.

| Variant | Push and publish | Signal | epoll and receive | Shared pages | Page tables |
| --- | --- | --- | --- | --- | --- |
| Chosen | 384-501 | 1,364-1,476 | 882-1,145 | 31 MiB | 3 MiB |
| No rewind | 1,322-2,511 | 1,309-1,515 | 1,324-1,729 | 219 MiB, and growing | 3 MiB |
| Full mapping | 640-670 | 1,418-1,520 | 1,245-1,360 | 31 MiB | 32 MiB |

The median push without a rewind was unchanged (466-488 ns): all of its cost is page faults. The eventfd write is now
three quarters of the daemon's cost per delivery, and one wake-up descriptor per client does not allow less.

A rewind and a wrap at the end are one mechanism: the header has the byte count at which the data last restarted. A
marker in the data would have touched one more cold line.

## Wake-ups

- The two sides share an eventfd's counter and its `O_NONBLOCK` flag, so a client could make a write of 1 block. The
  daemon writes 0 to a counter that stays at 1. That produces an edge, and nobody has to read.
- Requests have their own eventfd. One eventfd for both directions (a read wakes `EPOLLOUT`) would save a descriptor,
  but each delivery would then also run the daemon's epoll callback. Not built.
- The daemon-full flag and the heartbeat are in one read-only page per daemon. In each client's header, every change
  would cost one cold write per client, and under overload the flag can change with each batch.
- A close of the request queue is a bit in the writer's byte count. One `fetch_add` publishes a request and tells
  whether it was accepted, so a graceful stop has no window in which a send is accepted and not read.

## With the protocol core

One daemon, a release build, and one sending and one receiving thread. The machine was busy with other work (load
average 70 to 100), so these are lower bounds. The cells have the lower and higher of two runs.

| | Shared memory | Socket |
| --- | --- | --- |
| 1-byte messages per second | 2,280,000-2,320,000 | 367,000-452,000 |
| 1,000-byte messages per second | 627,000-747,000 | 129,000-303,000 |
| 1 MiB messages per second | 762-814 | 484-521 |
| One message to 5,000 clients, ms | 5.6-6.5 | 57-69 |
| Daemon descriptors with 5,000 clients | 15,014 | 5,012 |
| Daemon memory per client, after its join and 10 messages | 12 KiB | 5-6 KiB |

## What the design does not prevent

No contents of the queues can crash or block the daemon. A process that may open the socket and deliberately uses other
kernel interfaces on the descriptors is another matter. From the kernel's documented behaviour, and not tried: asynchronous
I/O can raise an eventfd to its overflow value, at which a blocking write of 0 waits too. The socket's file permissions are
the boundary against such a process.

## Fuzzing

Neither target found a crash or a hang. [The datagram target](fuzzing.md) has its own entry.

| Target | Time | Inputs |
| --- | --- | --- |
| `frames` | 5 min, with AddressSanitizer | 25,700,000 |
| `queue` | 5 min, with AddressSanitizer | 553,000 |
