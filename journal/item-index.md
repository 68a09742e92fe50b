# The index of items

## Problem

Every replica applies every message, so more followers do not divide that cost. It was about 1 µs for a message that none of the replica's daemons receives, and the budget is 250 ns.
**That budget is missed on a busy machine:** such a message now takes about 450 ns there.

## How it is measured

A profile of the host model mixes 400 hosts in one cache, and real daemons on four cores cannot carry a log of 150,000 sends/s. So `load --record` keeps the packets of one follower, and `--replay` runs it alone,
with `torvane.toml`'s 20,000 groups. It writes 256 bytes per virtual µs to another buffer, as the kernel and the clients would. All figures are for each send in the cluster, in the `simulation` profile without assertions.

The machine had 80 to 140 runnable threads on 32 hyperthreads, and no instruction counters. The same replay took between 1,000 and 2,000 ns. Only builds that alternate, or share one core, can be compared. Callgrind gives exact counts,
but needs `--cfg rustix_use_libc`.

## Changes

| Change | Gain |
| --- | --- |
| The sequencer writes one row into a flat index, whose messages share their record's holders. A payload is read only for a served daemon, and verified by its own checksum. Varints are decoded without postcard | The whole follower: 1,790 to 1,580 ns |
| Consecutive records of descriptors are decoded once, and routed together. A row notes whether this replica has the payload, so that no other is looked up again to free it. Items with only fields need no CRC | **Nothing measurable** |
| One layout for all rows, and one pass over the new ones for the digest and the position sums | About 8% of the follower |
| Shorter loops over bitmaps and varints | Not separable from a change of the preset between the recordings |
| All of those, in the part of the profile that applies the log and stores payloads | 1,260-1,400 to 860-1,030 ns, in three alternating runs. The later builds also had an extra replica's copies and more acknowledgements |
| A handover restarts once for each record, and updates the readiness only if it has a new former holder | 420 to 19 ns in a second with 8 or 9 demotions |
| A snapshot has only the items that a daemon still needs, many in one frame | Not measured on hosts. By their encoding an item falls from about 78 to 50 bytes |

The handover was the largest gain for the tail, and no average of a steady state shows it. Every message that was on its way at a change of the holders made every replica scan all daemons several times.
That was 60 ms of CPU time in one second, on all replicas at once. The host model charges nothing for such work.

Without followers, a replayed ring member of 60 hosts at 50,000 sends/s took 2,020 to 2,260 ns both before and after.

## What remains

Callgrind, before the shorter loops: a follower runs 4,200 instructions for each send. A descriptor takes 1,040: 340 to decode, 280 to route and 340 to accept and index. The digest and the sums take 350 for all items,
the acknowledgements 320, and joins, leaves and safe messages 120, with many cache misses.

In real followers (24 daemons, 15,000 sends/s, loopback) system calls took 28%, and no function in user space over 2.5%.

## Rejected

| Option | Why |
| --- | --- |
| Payloads in shared segments of 32 KiB, in the order of their arrival, so that a batch is stored whole | Built and reverted (*Store received payloads in shared segments*): 1,990 against 2,050 ns, or 3%, in ten pairs on one core. One payload for a suspended daemon, or one that is never ordered, would keep a whole segment, so the retention limit would need copies at three places to stay exact |
| Group numbers instead of names, with a flat table | About 5 bytes and 150 instructions less. A number can be reused before its descriptor is ordered, and one from a diverged upstream would misroute a message without any digest showing it |
| Position sums for each group, which a daemon's sum collects on demand | A resumption would take time in proportion to the daemon's groups |

## Wrong guesses

- **The hash table of payloads** was to be the cost. A miss in it is cheap. The cost of a stored payload is the write to cold memory, and the later read.
- **Decoding once** looked like a gain of a third. The machine had merely become less busy between the two profiles: the untouched functions had gained as much.
- **`Iterator::eq`** instead of `memcmp` for four slots doubled the instructions.

## The size of the log

On the `measured` preset it has 36.4 bytes for each send, or 44 Mbit/s without the datagrams' headers. Smaller batches make it 43.8. **Nothing here has made it smaller.**

| Part | Bytes for each send | Content, estimated from the encoding |
| --- | --- | --- |
| Descriptors | 18.5 | The name 5.8, the checksum 4, the origin's start 2.7, the size 2, the record's header 1.9, the connection 1.1, flags 1 |
| Safe messages | 14.9 | 96% of it is the message, which every daemon must hold |
| Joins, leaves, acknowledgements and reports | 2.4 | |

| Cut, computed and not built | Share of the log | Why not |
| --- | --- | --- |
| The name's length in the flags | 1 to 2% | Too little for a further case in the decoder |
| A member merges the records of an entry under one header | 5 to 10% | It would decode and encode every descriptor during its token visit |
| An origin's start as a hash, or implied by its upstream's previous batch | 4 to 7% | The first makes "exactly once" a probability. The second stalls an origin whose two upstreams interleave |
| Compression | Depends on the payloads | The benchmark's payloads would show a gain that no user has |

A message of 713 bytes has 32 more in a push, and 17 in a stream, or 33 if it is safe. Shorter headers would save about 1% of a follower's bytes. The channel's header is larger: about 79 of a datagram's 1,424 bytes,
or 41 for each message. Links and feeds need only 54 of them, which would be the next cut.

## Invariants

| Rule | Assertion |
| --- | --- |
| A message gets a position only once its copies exist, in several failure domains | `Batch::release_records`, by the independent `list_replacements` |
| Each message is ordered once | `PayloadExchange::order_payload` |
| A daemon gets the messages of its groups as of each position | `Sequencer::apply_descriptor` routes again |
| No acknowledged position passes a missing payload | `Streams::update_positions`, in every build |
| A message confirms only the request that has sent it | `Groups::deliver_message` compares its type and service |

The first was an assertion on each holder that it has the payload. A follower that is restored from a memory snapshot violates that until it is detected. No assertion covers the origin's copy, or the order of an origin's messages among its joins.

## For a history

- **Positions.** Every accepted message has one, even without recipients. A safe message has that of its release.
- **From positions to holders.** `ItemStore::release_items` visits every item once and in order, whether it then frees or archives it. The messages of a record are consecutive apart from confirmations, and share one `Holders`,
  so `(first position, Holders)` at each change is the map: about 15,000 entries a second. A message that has waited behind a safe one has an entry of its own.
- **A holder's payloads, in order.** At that visit `Item::is_local` and `Item::get_holders` select the duties, and the store still has their bytes. Append a copy with its position to large segments.
  Those are in the order of positions, which batches are not, and their size is exact.
- A learner gets only the needed items, so its history starts at its snapshot.
