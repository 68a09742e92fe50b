# Following the network

## Problem

One name that did not resolve stopped every start and reload. Addresses were resolved only then. A path MTU that dropped for 2 s stopped large messages for 10 minutes, and a path of 1,400 bytes
without ICMP stopped them for good, while `/healthz` stayed at 200.

## DNS

An error in the file is fatal, but the content of DNS is not: a peer's record that is missing, duplicate, of the other IP version or a loopback address gives a warning. A failed lookup keeps the last address.

| Option | Lookups at 400 hosts (computed) | Result |
| --- | --- | --- |
| Every name every 5 s | 32,000/s | Not built |
| Only while searching | None while healthy | Not built. An active daemon with outdated addresses refuses a moved host as foreign |
| One name per 5 s, and 16 per round while the daemon is not active or has a refusal | 80/s while healthy. 6,400/s for 30 s if all lose the quorum, then 1,280/s | Chosen |

A daemon that was cut off while both peers moved rejoined 0.7 s after its link returned. One thread makes the lookups, and the event loop collects them without waiting.

For a change of its own address, the daemon could exit and rely on its supervisor. It binds again instead, because a supervisor is optional. A move ends the incarnation,
so it waits until the old address is gone or leads to no cluster.

The event loop has its own descriptor table, so the other threads keep every socket of the start open. A return to the first address therefore reuses that socket, and a replaced listener is shut down rather than only closed.

## Path MTU

With `IP_PMTUDISC_DO`, one ICMP message makes the kernel refuse larger datagrams for 10 minutes.

| Option | Result |
| --- | --- |
| `IP_PMTUDISC_WANT` | Not built. The sender fragments for 10 minutes, and a refused GSO send turns GSO off |
| `IP_PMTUDISC_PROBE` | Not built. It recovers at once, but loses large datagrams during the fault |
| `IP_PMTUDISC_OMIT` | Chosen. It ignores the cache, and IPv4 routers fragment, so messages flow during the fault too |
| Probing, with a datagram size per path | Not built. Entries are fragmented once for all members and repaired by fragment index, so the size belongs to the whole ring |

The check of the routes' MTU at the start reads the same cache, so it is now a warning.

A path that drops silently needs a smaller default. 24 daemons on loopback at 60,000 sends/s, four runs each on a shared machine. Other load changed the batching, and a member's CPU time from 0.42 to 0.69 cores,
so the table has the run with the lowest median latency.

| `mtu` | Datagrams | Bytes | Cores per ring member | Median latency |
| --- | --- | --- | --- | --- |
| 1,500 | 3.95 million | 4.54 GB | 0.68 | 2.10 ms |
| 1,400 | 4.19 million | 4.57 GB | 0.69 | 2.06 ms |
| 1,280 | 4.49 million | 4.59 GB | 0.67 | 2.17 ms |

The difference in CPU time is below the noise with GSO. Without offload, expect the 6% and 14% of the datagram counts. 1,400 fits VXLAN, GRE and WireGuard's default, and is the new default.
A path below it that drops silently still needs `mtu`, and is reported as a stall.

## Health

Checking each cause of a stall would miss the next one. The daemon checks the effect: requests are pending and none is ordered. It counts checks rather than time, so its own pause is no stall.
It also checks that the socket file is its own, and that it can open the descriptors of one handshake. The first version opened the 3 that a client keeps, and missed exhaustion, because a handshake needs 5.

It does not create a missing directory, whose owner and mode it does not know, and does not undo a `chmod`.
