# Busy senders and their neighbors

## Problem

Each connection has a window of half the send buffer, so two busy ones keep it full, and one flag refused the sends of all.

## Options

| Option | Result |
| --- | --- |
| Stop reading from busy connections, and never set the flag for them | Not built. Under a general overload, every client would then queue 2 MiB before its first refusal |
| A status page for each connection | Not built. It would help earlier libraries too, but adds a mapping per client and a cache miss per send |
| Let a connection exceed the full buffer by its share | Not built. The buffer's limit is a promise |
| The flag rises at seven eighths, and the status page also has the share | Chosen. The client compares it with its own unconfirmed bytes. For a socket the daemon does that |

The share is the threshold divided by one more than the number of connections with an unordered request. Dividing the whole buffer instead would let
8 busy senders keep the flag set, and a request larger than a share would wait forever. Under 2 KiB there is no share: in a general overload, one more request
from each of thousands of clients would multiply the backlog that the [lower limit](flow-control.md#the-send-buffer) keeps short.

## Results

100 daemons on a shared machine with 40,000 sends/s, one run of 5 s each. The busy daemon's 20 other clients attempt about 2,025 sends.

| Busy connections | Neighbors' refusals before | After | Busy sends/s before | After |
| --- | --- | --- | --- | --- |
| 4 | 1,627 | 0 | 88,000 | 63,000 |
| 64 | 1,341 | 1 | 69,000 | 76,000 |
| 4, with 1 MiB | 1,802 | 0 | 110 | 85 |
| 4, on sockets | 1,294 | 0 | 147,000 | 119,000 |

The neighbors' sends still wait behind the buffer: their median latency was 24 to 68 ms. A shared-memory library that does not read the share is refused as before.

## The exit of busy senders

The requests that closed connections had left counted against the buffer, so that short-lived senders cannot each use a new share. A busy sender leaves up to 2 MiB, and its exit then set every share to 0:
after 64 busy connections had closed, their neighbors lost 675 sends in 2 s. Only connections that were opened during a backlog now count. The others hold no more memory than they did while they were open.
With 16 busy connections beside `torvane.toml`, including their exit, three runs of `measure_floods` had 0, 0 and 1 refusals.
