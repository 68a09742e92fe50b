# What a fault costs after it is detected

## Problem

The simulator gave 236 ms for a partition of 20 daemons with 4 ring members, and real processes 529 to 572 ms. In one real run the longest agreed wait came after the *heal*.
The simulator charges almost nothing for a delivery, so the difference had to be work that the fault creates.

## One view for many daemons

A suspension or a resumption delivers a view to every member of every group with a member on the daemon, about 35,000 in the main job. Daemons in one record share these views, but each
member wrote its own records, whenever one of its leaves was due. In that run the 16 leaves were suspended over 30 ms, and the 20 daemons resumed over 280 ms.

| Option | Verdict |
| --- | --- |
| The sequencer collects changes, and a later record applies them | Not built. A daemon can fail again in between |
| A fixed grid of times | Not built. It delays a single failure too |
| The token collects the changes that are due in each rotation, and whether more are imminent. The leader writes them | Chosen. It waits only while more are imminent: at most 50 ms, or 300 ms for resumptions |

One run each at 100,000 sends/s, longest wait of an unaffected client in ms. The second build also has unrelated speed work, and the machine's speed varied: the median before any fault was 11 ms and 5 ms.

| Fault | Before: agreed, safe | After |
| --- | --- | --- |
| A ring member pauses | 201, 244 | 169, 179 |
| The partition | 410, 467 | 276, 293 |
| The second in which it heals (agreed) | 409 | 96 |

A single suspension now takes up to one rotation longer.

## Retained items

Each member scanned all its retained items twice a second, without passing the token. It now examines 512 per iteration, and only after an acknowledgement or a removal.
At 150,000 sends/s the partition took 1,158 ms before and 356 ms after, and the one-way partition 972 and 778 ms. These are single runs on a machine that barely held that rate, with other changes between them.
In the last, a busy member was also demoted; see `member-replacement.md`.

## Streams that catch up

After a heal each stream kept 1 MiB in flight, and deep queues drop nothing. A channel whose round trip is 10 ms above its minimum now keeps 256 KiB. In the simulator, 19 leaves returned to a ring of 3 on 1 Gbit/s:

| Limit | Longest wait of the others |
| --- | --- |
| None | 542 ms |
| 256 KiB at 25 ms | 421 ms |
| 64 KiB at 25 ms | 319 ms. Rejected: at a round trip of 20 ms that is little more than a leaf's normal rate |
| 256 KiB at 10 ms | 285 ms |

## Large payloads

The independent check saw 703 ms for a pause and 1,484 ms for a partition, in a load with payloads of up to 1 MiB. The simulator does not reproduce that: with 2% of the payloads between 32 KiB and 1 MiB,
among 30 daemons, the waits are 143 and 146 ms. One such payload that is safe goes to all 400 daemons, and their delay would raise the silence limit for a second. That was not measured.

## What remains

A member's failure stops the ring for about 130 ms. Leaves that fail with it get a further 100 ms from their new upstream, and then the backlog drains at the spare capacity.
Probing every leaf during the stall would save most of the second part. It was not built, because it adds load whenever an overloaded ring is late.
