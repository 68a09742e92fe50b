# `close` waits for the confirmation of the accepted sends

## Problem

In bugs [994](bug-994-slow-uplink-with-small-messages-or-stop.md) and [1056](bug-1056-path-loses-full-datagrams.md), `send` and `close` succeeded, the sender's daemon was then removed, and the recipients stayed connected without the message.
With an uplink of 125 kbit/s, a member got 34 of 100 messages. A notice cannot reach a client that has left, so only `close` can report that loss. Python's `close` did not wait, and Rust had only `Drop`.

## Decisions

All alternatives were rejected on paper.

| Question | Choice | Alternatives |
| --- | --- | --- |
| What does it wait for? | The application's last send | A `flush` also waits for joins and lease renewals. The disconnect undoes those, so a reader or a leader would wait, and fail, for nothing whenever its daemon is paused |
| Unread events | Discarded during the wait | If they are kept, the wait fails with `ReceiveBufferFull` on a socket, or ends with `slow_reader` |
| Denials | Reported, from the count in the credit | A discarded `SEND_DENIED` frame would otherwise be a silent loss |
| Default timeout in Python | 15 s | The notice comes after 10 s and the silence timeout after 11 s. A shorter wait would hide those causes, and fail sends that a pause only delays |
| Errors | The existing ones | Rust's `Error` is exhaustive, so a new variant stops programs from compiling |
| `Drop` | Does not wait | It cannot report, and would block a tokio thread or an unwinding one |
| Other threads | No new request and no further event from the start of `close` | A concurrent receiver would see a gap, and a concurrent send would not be covered |
| An exception leaves the `with` block | Wait, and turn a failure into a warning | Raising it, as a file does, breaks the handler of the first exception. `sys.exit(0)` is a success, so there the failure is raised |
| `KeyboardInterrupt`, cancellation | No wait | |

## asyncio

`close()` was a plain method, and existing programs do not await it.

| Option | Why not |
| --- | --- |
| Make it a coroutine | Existing programs would no longer disconnect |
| Return a task | The client's name stays in use after the call, so an immediate `connect` is rejected. The end of `asyncio.run` cancels the task, and the loss is silent again |
| Leave it without a wait, and add `aclose` | The existing programs keep the bug |
| **It blocks, and `aclose` and `async with` do not** | It stalls the event loop for one confirmation, or for the timeout during an outage |

## Cost

One store for each send. A `close` after an unconfirmed send takes one round of ordering.

## Tests

`clients/conformance/test_close.py` runs each case with six clients, plain and reconnecting, and `clients/python/tests/test_closing.py` has the cases of Python alone.
Nine tests with a scripted daemon never confirmed their sends, and failed at the end of their `with` blocks after this change. They now close with a timeout of 0.
