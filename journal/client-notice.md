# Giving a slow reader its notice

## Problem

A client that the daemon disconnects must get a gap-free prefix and then the notice, however late it reads. At that moment
its socket is full, probably in the middle of a frame, and the daemon may exit before the client reads again.

## Options

| Option | Result |
| --- | --- |
| Keep the connection until the client reads | Holds a descriptor and up to 1 MiB without bound, and loses the notice when the daemon exits |
| Pass the rest in a memfd | Needs descriptor passing in every client language, and room in the socket |
| Keep half of the largest `SO_SNDBUF` unused, and raise it for the notice | With the usual `wmem_max`, the reserve is about 200 KiB, and a partly written frame can have 1 MiB left |
| The same, and send long frames as 32 KiB fragments | Chosen. The rest of one fragment always fits, so the daemon closes at once and keeps no state |

With shared memory the queue is the whole receive limit and the notice is a header word, so both stay in the client's
mapping. The daemon unmaps the queue at the eviction. Its pages then belong to the client until that closes the connection.

A notice that the client has not caused, such as a graceful stop, follows the events that are still in the daemon, unless the client takes none for 1 s.

## Do the tests detect a missing mechanism?

| Removed | Detected by the first tests | Now |
| --- | --- | --- |
| Raising `SO_SNDBUF` | Yes, 2 tests | |
| Draining requests after a client's exit | Yes, 3 tests | |
| Signalling the exported descriptor after a blocking call | Yes | |
| Draining requests at a graceful stop | **No** | A test publishes requests without a signal, and stops the daemon |
| Polling the old connection when its name is reused | **No** | A unit test serves the hello before the hang-up event |

The wrong guess was that a busy sender and 100 immediate reconnects would hit those two races by themselves.

A daemon that was stopped with SIGSTOP for 9 s kept its client. Stopped for good, it was reported after 12.6 s, with
`removal_timeout` at 10 s.
