# Payloads outside the log

## Problem

Every ring member receives every payload and forwards it to its leaves, so its link bounds the whole cluster. Would a log of descriptors, with payloads
sent directly between daemons, carry `torvane.toml` at 1,000,000 sends/s? Only the first section is measured. [replicas.md](replicas.md) has the design that was built later.

## Where a ring member saturates

From the run of 70,000 sends/s in [several-hosts.md](several-hosts.md), with a ring of 9 and a mean payload of 670 bytes. Per send in the cluster, each member

- receives 779 bytes;
- sends 688 bytes to the ring and 1,316 to its leaves. About half of the latter is safe payloads: 2% of the sends go to all 400 daemons.

On links of about 1 Gbit/s, the accepted rate levelled off at 78,000 to 88,000 sends/s, with 19 of a member's 43 leaves on its own host. With every leaf
on another host, 2,004 bytes per send would give 62,000. The member used 0.57 cores at 40,000 sends/s and 0.76 at 87,600, which is 4 us per additional send.
A straight line reaches one core at about 150,000 sends/s on those hosts. That is a low estimate, because batches grow with the load.

The window, not the link, turned out to cause that level (`flow-control.md`), and the same hosts now saturate near 100,000 sends/s.

On one machine the cluster saturates between 230,000 and 310,000 sends/s, with a member at 1.1 cores on two threads. The members are not what limits it: 26 cores are busy, which is all that the scheduler
uses, and taking 16% of the work off their event loops changed nothing (`ring-member-threads.md`). Nor would the alternative spare the ring much. A message reaches 4.5 daemons, so nearly 4 of the 9 members,
and its commit needs 5 copies anyway.

## At 1,000,000 sends/s, computed

The alternative: an origin sends the payload to the daemons of the destination groups, and submits a descriptor of about 65 bytes. Streams carry items of
about 30 bytes. A send causes about 8 payload copies for recipients and, on average, 8 for safe delivery, each of the latter with two items.

| | Payloads in the log | Outside the log |
| --- | --- | --- |
| A ring member receives | 6.2 Gbit/s | 0.5 Gbit/s, and its share of payloads |
| It sends to the ring | 5.5 Gbit/s | 0.5 Gbit/s |
| It sends to its leaves | 10.5 Gbit/s | 0.6 Gbit/s |
| Any daemon receives, as a recipient | 0.24 Gbit/s from one peer, in batches | 0.24 Gbit/s from 399 peers: 40,000 datagrams/s, 100 per peer |
| Any daemon sends, as an origin | 0.015 Gbit/s | 0.24 Gbit/s, in 40,000 datagrams/s |
| Records that each member applies | 1,000,000/s | The same |
| Items that each member appends to streams | 2,700,000/s | The same |
| Reliable channels | 391 | 79,800 |

The traffic of a ring member falls by a factor of about 13. The costs:

- **Batching is lost.** At 100 datagrams/s per pair, nearly every payload is its own datagram and wake-up, and a lost one is found only by its descriptor or a timer.
- **Durability needs a round trip.** A committed descriptor whose payload died with its origin would be a silent loss. So `commit_copies` daemons must
  acknowledge the payload before its submission, and retain it for suspended recipients.
- **Recipients are known only at the position in the order.** Origins need the daemon sets of all groups, and a daemon that joined meanwhile must fetch the payload.
- **The sequencer's thread remains.** It would have 1 us for each record and its 2.7 items. How much of today's 4 us is per byte was not measured.

## Decision

Payloads stay in the log. With one daemon per host, 150,000 sends/s need 2.4 Gbit/s from a ring member, and a 10 Gbit/s link would carry about 620,000, so
on such a link the member's event loop is the earlier limit. On one machine, the alternative multiplies wake-ups, which are the scarce resource there.

Cheaper steps come first for 1,000,000 sends/s on 25 Gbit/s links. Multicast of entries, which exists, cuts the 5.5 Gbit/s to 0.7. A ring of 19 halves each member's
streams. Multicast or relaying of safe payloads would halve them again. Encryption and fan-out would then need more than the one further thread.
