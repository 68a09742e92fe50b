# 3006: the flood control did not count prefix subscribers

**Found by** an independent test at the system's limits (a model), with real daemons.

**Symptom.** One daemon had 500 prefix subscribers and one member of a group, which a client flooded for 10 s. That host's other clients waited for up to 60 s. With 2,000 subscribers the daemon was removed for `retention_limit`, and on a ring member all safe messages waited for 15 s.

**Cause.** A group's size is the number of its members, so the sender's windows and the pacing treated the message as one delivery. The daemon's eviction charged a message to the prefixes only if it had no local member.

**Fix.** A prefix is *dense* if it has 32 subscribers on one daemon.

1. From protocol version 9, the sequencer announces each dense prefix with its count, rounded to three bits. The counts derive from the subscriptions, so a snapshot has nothing new. An origin paces each connection's messages to them: a delivery counts 256 ns and 1 ns for each byte, after a burst of 200 ms.
2. A message counts for the prefixes if it has 32 more recipients than members, or for a dense group eight times as many subscribers as members. The existing eviction then applies.
3. A daemon also evicts dense subscribers on its own once their copies have kept it behind for 1 s. The upstream's report needs a growing backlog of 4 MiB, which is 3 s of copies for 1,000 subscribers, and a ring member without followers gets no report.

One sender is thus slowed and nobody is disconnected. Several senders together, or one at version 8, can still overload the host, whose subscribers then get `slow_reader`.

| Option | Verdict |
| --- | --- |
| Treat the groups of a dense prefix as dense groups | Rejected on paper. The upstreams' pacer is shared, so 32 subscribers of `""` would limit the whole cluster, and never be evicted |
| The daemon announces the groups that are busy | Rejected on paper. The messages that are ordered before the announcement can take seconds, and a sender can change its group |
| Only the eviction | It bounds the wait, but one sender disconnects every subscriber. Version 8 has that |
| Add the counts of all matching prefixes | Rejected on paper. 32 clients with nested prefixes could slow every sender without any load on their host |

**Results.** 7 daemons and all clients on 3 cores of a busy machine, a flood of 5 s with 200 bytes, one member, and one run each.

| Subscribers | Version | Senders | Longest wait on their host, and of a safe message, s | Subscribers afterwards |
| --- | --- | --- | --- | --- |
| 500 on a leaf | 9 | 1 | 0.22, 0.05 | All |
| 2,000 on a leaf | 9 | 1 | 0.27, 0.24 | All |
| 500 on a leaf | 9 | 8 | 0.43, 0.06 | None |
| 500 on a ring member without followers | 9 | 8 | 0.93, 0.93 | None |
| 100, 500 and 2,000 on a leaf | 8 | 1 | 0.22, 0.24; 0.34, 0.35; 0.98, 0.66 | None |
| 2,000 on a ring member without followers, and no member | 8 | 1 | 1.02, 1.01 | None |

**Cost.** One connection sends about 4,700 messages of 200 bytes per second to 500 subscribers on one daemon, and 67,000 to 32. The rate is fixed, so a fast host is not used fully. In the same runs, 500 members got 2,400 per second.

**Tests.** `replicas::dense_prefixes` in the simulator, `long_backlog_evicts_dense_subscribers_but_no_other_recipient_of_their_messages`, and `tests/open_bugs/fixed_3006_flood_to_prefix_subscribers.py`.
