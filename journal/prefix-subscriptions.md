# Prefix subscriptions

## Problem

An audit service must read every truck's group, also those that are created later, from an exact position. Every replica routes every message, so matching must cost nothing without prefixes, and must not grow with their number.

## Options

| Option | Verdict |
| --- | --- |
| A scan of the prefixes | Not built: linear in their number |
| The subscribers' daemons in each group's entry | Not built. It is free for each message, but each subscription would visit all groups, and a group without members has no entry |
| A trie | Not built: one dependent load for each branch, and 1,000 numbered prefixes have several |
| A hash table of the texts, with one lookup for each distinct length | Chosen. A name has at most 256 such lengths, and in practice a few. Each distinct `shard_count` of a matching text adds a division, so a text has at most 32 |

The recipient's daemon uses the same table for its clients. The pushes use the sequencer's routing, so they predict the subscribers without further code.

## Cost

The time for which a sequencer applies one descriptor, in ns: 400 daemons, 20,000 groups of 4 members, entries of 100 descriptors, and 128 KiB written between two entries to evict caches.
Each figure is the median of three cores of a busy machine, each with the best of 7 medians. The build had no LTO, and the program was a temporary test.

| Case | First version | Now |
| --- | --- | --- |
| No prefix, no registered connection | 135 | 133 |
| 1 prefix that matches nothing | 144 | 140 |
| 1,000 prefixes of 3 lengths that match nothing | 155 | 149 |
| 1 prefix that matches every message | 189 | 171 |
| 1,000 prefixes, of which one matches each message | 243 | 176 |
| 8 shards | 207 | 178 |
| 1,000 shards | 220 | 185 |
| 60,000 connections with [request counts](request-outcomes.md) | 255 | 159 |

The first version kept a text's shards in a vector of hash tables, which took two more cache misses. The last row gained by loading the counts of a run of descriptors together.
1,000 prefixes thus cost 3 to 6% more than one.

## Eight readers of Torvane's load

The host model with the preset `measured`, `--few-groups`, 150,000 sends/s and one measured second. Each reader has an eighth of all groups. The latencies are those of the other clients' agreed messages.

| Hosts with readers | Ordered per second | p50, ms | p99, ms | Most Mbit/s into a leaf |
| --- | --- | --- | --- | --- |
| None | 152,000 | 47 | 87 | 51 |
| 8 | 154,000 | 50 | 94 | 162 |
| 4 | 153,000 | 49 | 134 | 282 |
| 2 | 105,000 | 371 | 1,023 | 372 |
| 1 | 42,000 | 805 | 1,518 | 523 |

On 8 hosts, the readers' own p99 was 111 to 126 ms. On 1 or 2, a reader's daemon fell behind, and the [flow control](floods.md) slowed every sender, as it does for a member of all groups.
With 20 real daemons at 5,000 sends/s, eight `listen` processes recorded all 29,823 messages of a benchmark.

## A subscriber that overloads its host

P6.5 forbids that slowdown. A daemon now tells its upstream when messages that only its prefixes select are most of its work. Its stream then causes no backpressure.
If that stream keeps falling behind, the upstream says so, and the daemon disconnects the subscribers with the most bytes as slow readers. A resumption does not repeat the overload: a replay joins only once it is nearly current.

| Option | Verdict |
| --- | --- |
| Keep the backpressure until the disconnect | Not built. It holds the lag constant, which hides the overload, and the senders stall meanwhile |
| Wait for the daemon's suspension, which states its lag | Not built. A wait for pushes suspends nobody, and those were the limit in the host model |
| The upstream decides alone | Not built. It does not read the names, so it cannot tell a prefix's messages from a flood to a member |
| Compare the lag with a limit | Not built. A daemon that catches up after a pause exceeds any limit. Three samples in a row must show growth, in positions, because the lag in time is an estimate that rises during a catch-up |

The host model, with `--few-groups --set prefix_shard_count=N`. The readers subscribe at the start of 2 measured seconds. Each row is one run.

| Version | Readers | Least rate in 0.25 s | Agreed p50 / p99, ms | Safe p50 / p99, ms | Disconnected |
| --- | --- | --- | --- | --- | --- |
| Backpressure | 1 | 6,176 | 369 / 1,854 | 1,250 / 2,148 | 0 |
| A lag of 250 ms, and a sample of 1 MiB | 1 | 137,144 | 52 / 986 | 734 / 1,216 | 1 |
| **A lag of 200 ms and 4 MiB, and a sample of 128 KiB** | 1 | 141,600 | 51 / 529 | 246 / 789 | 1 |
| The same | 8, on 8 hosts | 146,480 | 51 / 96 | 119 / 156 | 0 |

**Limits.** The backlog at the disconnect still passes through the stream. Safe messages, the host's other clients and its upstream's other leaves wait for it once: 1 s here, and 2 s on a link with a quarter of the prefix's rate.
A client that subscribes again without a cursor repeats that. A ring member of a cluster without followers is exempt, because it receives every message anyway.

**A review found** that the sample kept the key of a client that had unsubscribed and then closed.
