# The cost of a descriptor

## Problem

Every replica receives and applies every descriptor, so more hosts do not divide that work. At 150,000 sends/s on separate hosts, the sequencer took a third of a follower's time, and descriptors were 33 of the log's 54 bytes per send.
A profile showed no hot loop, only cache misses: the group's bucket, the origin's entry in the daemon table, the payload's entry, and the write of the item.

## Changes

| Change | Before | After |
| --- | --- | --- |
| A descriptor omits its origin, number and previous checksum if it continues the previous one, and the prefix that its first name shares | About 30 bytes | 13 or 22 bytes |
| A set of up to 11 daemons is an inline list, and a larger one is a shared bitmap | A group took 104 bytes, on 2 or 3 cache lines | One cache line |
| An item has that set, and its frame's head is built only when it is written | 160 bytes | 104 bytes |
| Origins and payload entries are loaded for a whole log entry at once | One miss after another | The misses overlap |

## Results

400 daemons and 27 replicas on one 32-vCPU machine, at 80,000 sends/s with a one-way delay of 1.2 ms. Both builds have fat LTO, and the four changes were measured together, in three alternating runs of 3 s.

| Figure | Before | After |
| --- | --- | --- |
| Sent by a ring member, which is the log on two feeds, in Mbit/s | 101, 102, 105 | 79, 88, 89 |
| Cores of a ring member, with the machine's steal time | 0.357 (3.7), 0.350 (3.1), 0.385 (0.4) | 0.333 (3.4), 0.366 (0.1), 0.370 (0.0) |
| Cores of a follower, in the same runs | 0.54, 0.52, 0.56 | 0.51, 0.55, 0.56 |

The first change alone accounts for the bytes: about 15% of the log. **The aim of half the CPU time per descriptor is not shown.** A member gained 4 to 7%, and a follower nothing measurable.
With 18 followers, each carries far more payloads than one of 66 does, and a replica spends freed time on smaller batches. The machine for profiles was overloaded throughout, and had no instruction counters.

## Wrong guesses, and options that were not built

- **Inserting each group of a message into a list** looked cheaper than a bitmap. With 64 groups per send, it took 5% of all CPU time in `insert`. A union on the shared bitmap then paid an atomic operation per group. It is now built on the stack.
- **Numbers instead of group names** would save 5 more bytes. A group can be deleted and its number reused between the upstream's lookup and the descriptor's position, so the sequencer would need the old names or a resubmission.
- **Hashes instead of names** can collide silently.
- **Wake-ups** were expected to dominate a follower. On separate hosts it ran 3,700 iterations/s of 170 µs each, so deferring its input could save little.
- **Page faults** took 29% of a follower's time while its backlog grew, on a virtual machine whose host backs pages on their first touch. In a steady state it has 100 to 400 faults/s, so the allocator's purging is not the cause.

What remains of a follower is flat: the kernel a third, encryption and copies 7% each, and the sequencer about 15%.
