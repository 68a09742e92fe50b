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

On 8 hosts, the readers' own p99 was 111 to 126 ms. On 1 or 2, a reader's daemon falls behind, and the [flow control](floods.md) slows every sender, as it does for a member of all groups. Which resource limits that stream was not traced.
Disconnecting such a subscriber would protect the others. It was not built, because the rule for slow readers would then depend on a daemon's capacity, and a resumption would repeat the overload.
With 20 real daemons at 5,000 sends/s, eight `listen` processes recorded all 29,823 messages of a benchmark.
