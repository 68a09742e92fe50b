# The cost of a lightly loaded cluster

## Problem

60 daemons with 24 replicas used 8 of 32 cores for 300 sends/s. The runs here have that load on 4 cores of a busy machine, so the token moves more slowly, and only their ratios count.

The batches by kind showed that no link was idle. The ring wrote 2,150 to 2,870 entries per second, and each is a datagram to all 24 replicas, and another rotation of the token.

| Source of entries | Why |
| --- | --- |
| Confirmation rounds | Each message started one, and each ring member reported its acknowledgements at once, in an entry of its own |
| Other acknowledgements | Each member wrote them every 10 ms, although they only free memory |
| Digests | Each follower's report asked for the token |

## Options

| Option | Result |
| --- | --- |
| One entry for all members' acknowledgements, collected by the token | Not built. By calculation the round's item and its answers alone keep 75,000 datagrams/s |
| A fixed limit on urgent rounds | Not built. A client that flushes after each send would take 50 ms for each instead of 2 |
| Rounds are urgent while some client waits | Chosen |

A daemon knows that a client waits from its FLUSH frame or its word in shared memory. It looks at the request's position, and again at the confirmation, because the flush can come later.
It then has a record ordered that makes the rounds of the next 0.5 s urgent. So a cluster with several flushes per second costs what it did before.

Periodic records wait for their member's next entry, for up to 50 ms. Under load there always is one.

| | Entries/s | Datagrams/s | Cores |
| --- | --- | --- | --- |
| Before | 2,150 | 73,600 | 2.8 |
| One urgent round in 50 ms, and deferred records | 700 | 55,300 | 2.5 |
| One in 0.5 s | 700 | 49,700 | 2.35 |

The host model has no other load. With `cloud` hosts 50 µs apart, the cluster's batches fell from 123,000 to 54,000 per second, and its daemons' cores from 4.0 to about 1.8. By that ratio, 32 real cores would use about 3.6 instead of 8, and the target is 2.

| What remains, per second | Possible remedy |
| --- | --- |
| About 14,000 tokens and their acknowledgements. An entry keeps the token moving for about 17 hops | The leader could hold it at its first idle visit, if every member asked for it whenever nothing is uncommitted |
| About 8,000 pings and replies | Fewer would find a slow replica later |
| 8,400 batches of the feeds, and 3,900 of entries | None: every replica gets every entry |

**Wrong guess: that acknowledgements only free memory** unless a safe message, a round or a suspended daemon waits. They also complete the witnessing of hosts, and `daemon_of_a_replaced_generation_restores_the_quorum_of_the_next` failed.
None is deferred now until all daemons have acknowledged the last change of the cluster.

## Fewer pings

That load then used 3.2 to 3.5 cores for 52,000 datagrams/s. The profile was flat, at 65 µs for each wake-up with cold caches, so only fewer datagrams help. 14,400 of them were pings and replies.

| Option | Result |
| --- | --- |
| One ping for five rounds while traffic is light, no ping is lost and some peer answers within 2 ms | 3.5 to 2.7 cores, and 42,000 datagrams/s. But the first lost ping came late, and `lossy_replica_loses_its_role` exceeded its limit of 1 s |
| The same, and three retransmissions or requests for them between two pings end it (chosen) | That test's replicas lose their role after 0.5 to 0.6 s. Two later runs on a busy machine used 3.1 cores, for about 40,000 datagrams/s |
| The leader holds the token as soon as all is committed | Not built. The token already moves 60% of the time, so by calculation that saves 2,000 datagrams/s, and a lost announcement of a commit would cost up to 25 ms |
| A least time between rotations | Not built. 3 ms would save about 5,000 datagrams/s, and add half to the latency |

**The target of 2 cores is missed.** Without the workload's delay and loss it is 2.5. The ring writes 540 entries/s for 300 messages, and each causes about 45 datagrams. Most of the other entries are probably the acknowledgements of 6 safe messages.

## A bug that this exposed

A digest report now often shares an entry with a message, as it always did under load. If that report showed a replica that it had diverged, the replica still sent the message to its leaves, with a position that omitted the views of its own removal.
`divergence::diverged_leader_stops_with_its_leaves` failed. Such a replica now sends no further batch.
