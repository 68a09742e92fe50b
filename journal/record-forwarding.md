# Any token holder orders the records that it knows of

## Problem

After [direct acknowledgements](direct-acknowledgements.md), the longest wait of a record was for its member's next visit: up to 9 hops, against 2 for the commit.

## Design

| Option | Result |
| --- | --- |
| Each member sends its new descriptors to all others, with its acknowledgements | Not built. Only 3 members send an acknowledgement in each hop, so the others would add about 40 datagrams. Every member would receive the log twice, and a lost datagram would leave a gap |
| Each member sends its waiting records to one member, just ahead of the token | Chosen. It adds about 4 messages per hop |

A message repeats all that its sender has forwarded since its last visit, up to 32 KiB. So nothing is acknowledged or retransmitted: the next message, or the sender's own visit, covers a late or lost one.
The token counts each member's forwarded records that have been ordered, and a holder orders only those that follow. It needs a lease and a budget, as for its own.

The token also has a checksum of those records. A member that is restored from a snapshot can forward other records under the same numbers, and would otherwise drop them as ordered.
After a mismatch, or a reformation, it orders all of them, and the sequencer drops the copies.

It runs only with followers, because the records otherwise contain the payloads. It has the same conditions on the ring and its hop time as separate acknowledgements.
Control records are not forwarded, so a safe message gains once, not twice.

## Which holder

The simulator, with 60 daemons of which 21 are followers, a mean one-way delay of 1.2 ms, and direct acknowledgements. Agreed p50 / p99 in ms.
The estimate adds the time since the last news of the token, divided by the hop time.

| Hops after the last known holder | 10,000/s, delay ±0.1 ms | ±0.5 ms, 0.1% loss | ±1.15 ms | 50/s |
| --- | --- | --- | --- | --- |
| No forwarding | 14.1 / 21.4 | 15.4 / 24.3 | 17.3 / 27.7 | 13.6 / 20.4 |
| 2 | 10.9 / 17.5 | 11.8 / 19.2 | 13.3 / 19.8 | 12.1 / 19.1 |
| 3 | 11.2 / 15.2 | 12.2 / 18.2 | 14.1 / 19.9 | 10.0 / 16.2 |
| 2, with the estimate | 10.8 / 16.5 | 11.6 / 18.4 | 13.3 / 19.0 | 11.5 / 18.1 |
| **3, with the estimate** | **11.3 / 15.3** | **12.4 / 18.4** | **14.2 / 20.1** | **10.2 / 13.7** |

With 2, the message and the token arrive together, and the token often wins. The chosen rule gains 2.3 hops at the median and 5 at the p99. In the first column, safe messages go from 32.4 / 39.7 to 28.1 / 33.6 ms.

At 125,000 messages/s with ±0.5 ms and 0.1% loss, agreed messages go from 18.1 / 31.4 to 14.9 / 28.0 ms. A member sends 185 instead of 180 Mbit/s.

Real daemons gave no usable comparison. With a load average of 65 to 89 on 32 cores, the agreed p50 of 40 daemons was 38 to 108 ms without forwarding, and 41 to 69 ms with it.

A campaign of 10,000 seeds passed, with 136,000 such messages. Rings of fewer than 4 never forward, and most random runs have short hops or no followers.
