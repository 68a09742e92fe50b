# Accelerated and original token passing

## Problem

The original protocol sends all entries and then the token. The accelerated one sends part of the entries after the token. With the commit rule that has a cost: a successor that lacks the entry reports a lower `aru`,
and the entry then waits for another window of holders.

## Decision

With unicast the split is by destination, not by entry. The successor gets the entry, then the token, and the other members get the entry afterwards in ring order. Each of them has at least one hop of time, so the entry
still commits after `commit_copies` - 1 hops. With multicast there is a single send, which precedes the token.

`torvane.toml` at 4a72279, on a 32-vCPU virtual machine near saturation. Three alternating runs of 3 s each, with seeds 1 to 3:

| `tuning.accelerated` | Token hold p50, us | Rotation p50, ms | Agreed p50, ms | Agreed p99, ms | Safe p99, ms | Entry datagrams resent per s |
| --- | --- | --- | --- | --- | --- | --- |
| `true` | 146, 188, 199 | 3.6, 4.7, 5.1 | 11.8, 17.5, 18.8 | 29, 51, 53 | 62, 90, 93 | 2,000 to 3,400 |
| `false` | 289, 391, 317 | 5.3, 7.5, 5.9 | 13.5, 21.0, 16.2 | 36, 55, 55 | 77, 98, 85 | 730 to 1,050 |

The hold is the clear difference: seven more sends, each with a wake-up, precede the token. Acceleration shortened the rotation by 13 to 37%, and the agreed p99 by 2 to 6 ms. The agreed median and the safe p99 were lower in
only two of the three rounds. It also triples the retransmissions, presumably because a token that overtakes its entries causes spurious requests.

**Wrong guess:** single runs with different pacing settings had suggested a much larger gain: a hold of 99 to 153 us against 406, and an agreed median of 9.0 to 18.4 ms against 26.2.
