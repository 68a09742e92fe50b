# The Python client

## One implementation for blocking and asyncio

`Session` is the protocol without I/O. That alone leaves the hard part to be written twice: partial writes, refusals,
flush and the silence timeout. So each operation is a generator over a non-blocking socket that yields what it waits
for. The blocking connection answers with `poll`, and the asyncio one with a future.

asyncio's streams were rejected: they report success for bytes in their own buffer, and an accepted send must survive the
process's exit.

One operation can read the bytes for which another waits, as when `flush` reads an event. Every read therefore wakes all
waiters: futures in asyncio, and one eventfd per waiting thread otherwise.

A `KeyboardInterrupt` between a system call and its bookkeeping would drop bytes from the stream. It closes the
connection instead. An interrupt during a wait is harmless.

## Decoding

CPython 3.11, messages of 100 bytes, the best of 300 batches of 400, on a busy machine:

| Decoder | Per message |
| --- | --- |
| Field by field, one frame at a time | 3,129 ns |
| One loop per batch, senders and destinations from caches | 1,153 ns |
| That loop without the caches | 2,298 ns |

## Against a daemon

An earlier version of `clients/python/examples/measure_client.py`, with one daemon, CPython 3.11. The ranges cover two runs on
a 32-vCPU AMD EPYC virtual machine with load averages of 39 and 96. Rates are messages per second.

| Operation | 1 byte | 1,000 bytes | 1 MiB |
| --- | --- | --- | --- |
| Blocking `send` | 192,000 to 268,000 | 157,000 to 183,000 | 405 to 674 |
| Blocking `receive` | 499,000 to 912,000 | 392,000 to 424,000 | 388 to 1,409 |
| Blocking `receive_batch` | 1,200,000 | 465,000 | 692 to 1,652 |
| asyncio `send` | 196,000 to 265,000 | 185,000 to 270,000 | 398 to 925 |
| asyncio `receive` | 637,000 to 1,034,000 | 512,000 to 682,000 | 428 to 1,229 |

The median round trip of one message is 109 to 126 microseconds. A client joins 10,000 groups in 0.17 s.

## Gaps in the protocol document

The client was written from `docs/internals/client-protocol.md`, and passed the conformance suite on its first run against a
daemon. The document lacked these, and now has them:

- The largest frame that a daemon sends, without which a reader cannot bound its buffer.
- What to do with an unknown frame type or byte value.
- That a client which only sends must still read, or it sees neither `is_daemon_full` nor silence until its window is full.
- That a non-blocking `connect` fails with `EAGAIN` while the backlog is full.

The suite showed one difference between clients. After a notice, while events were still unread, a send on the Rust
client's shared-memory transport failed with the notice itself. An application that stopped there would skip those
events, so every client now reports "closing" until they are read.
