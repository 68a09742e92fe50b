# Keepalives on idle paths

## Problem

On the 400 virtual hosts, the first packet to a peer that has had none for 30 s is delayed, by seconds if many hosts open paths at once. Clouds have milder forms of this: address resolution, a tunnel's handshake, an entry of a flow table.
In the [first run](first-run-of-the-new-data-path.md), 8 to 11 healthy followers were demoted when the load began.

An idle cluster uses only its streams and feeds. The load then opens about 25 links of each follower at once. Every change of the followers renumbers the groups and columns, which opens further ones, and a failover moves leaves and feeds to peers that they have never used.

## Options

| Option | Assessment |
| --- | --- |
| Longer timeouts on a new path | It exists, at 250 ms. It avoids a wrong suspicion, but messages still wait for the path |
| Every daemon to every other | Not built. It keeps 80,000 paths open, of which 45,000 are between two leaves |
| Each leaf to every replica | Not built. A new follower would get the first datagrams of 300 leaves at once |
| A fixed standby upstream and feeder for each daemon | Not built. It needs fewest paths, but ends the balancing of leaves, and does not cover links or fetches |
| **Each replica pings one daemon after another** | Chosen. It needs no new message. A replica opens at most 33 paths per second, the other replicas first, and has all 400 after 12 s |

The cost on 400 hosts is 27 small datagrams and their replies per second for a replica, and 7 for a leaf. Above 512 daemons only the replicas get keepalives, because Linux's neighbor table has a soft limit of 512 entries and a hard one of 1,024.
