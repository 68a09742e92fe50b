# One client floods safe, wide or large messages

## Problem

A connection's window is 2 MiB of requests, whatever they cause. As safe messages to 400 daemons, that is 800 MB in the streams, and the backpressure began only at a lag of 50 to 150 ms.
The p99 of all other clients rose 15-fold to 150-fold.

## Options

| Option | Result |
| --- | --- |
| Weigh the records in the upstream's turns | Rejected on paper. A daemon's records have one order, so the flooder's neighbors would wait too, and without competition the turns admit everything |
| A window that follows the ordering delay, as in LEDBAT | Rejected on paper. The origin does not see the recipients' delay, and the base delay changes with the load |
| The confirmation reports the fan-out | Rejected on paper. The first window is the worst burst, and precedes any report |
| A fixed rate per connection | Rejected on paper. It wastes an idle cluster, or harms a busy one |
| A window of estimated work per connection | Kept. It adapts through the round trip |
| That window alone | It limited ordinary senders to 26 safe messages per round trip of 100 ms in the simulator. A connection may now exceed it at a fixed rate |
| Apply it to plain agreed messages too | Rejected on paper. One connection would be limited to 13,000 sends/s at a round trip of 28 ms. Such a flood tripled the others' p99 on 100 daemons, and still does |
| A message above the window waits for the previous one only | Rejected on paper. Two of 1 MiB fit the send window, so little would change. They are paced instead, unless the cluster orders nothing else |

The origin needs the sizes of large groups, so the announcements of [dense groups](large-fan-out.md) now also cover groups with 64 members on all daemons.

**Wrong guess:** that the window had caused two failures of tests with a slow ring. They came from the [higher send buffer limit](bursts.md), which kept the backlog of the start.

## Results

`measure_floods` on 32 cores without other work, one run each, without LTO. These runs had the window alone, and paced oversize messages at 20 ns per byte. Each p99 is the median of three seconds, in ms.

| Flood | `torvane-light` before | After | `torvane` before | After | 100,000 sends/s with 18 replicas, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| None | 4.9 | 4.8 | 31 | 26 | 23 | 24 |
| Safe | 135 | 6.7 | No result | 29 | 328 | 24 |
| 64 groups | 240 | 8.7 | 377 | 27 | 254 | 29 |
| 2,000 members | 709 | 7.6 | Refusals | 26 | 311 | 27 |
| 1 MiB | 19 | 10.2 | 81 | 31 | 32 | 33 |
| 1 MiB, safe | 272 | 91 | Refusals | 256 | 348 | 157 |

The final rule gave 1.0 to 1.8 times the usual p99 in the four middle rows; see [Performance](../docs/performance.md#floods).
The last row misses the goal. One such message occupies every stream for over 100 ms, so only a rate below one in 10 s would hide it from the p99.
Sending its payload in paced parts would remove that wait, and is not built.

## Confirmation rounds

An idle cluster paced two clients that exchanged messages of 1 MiB, at 107 ms each. A cluster counts as idle if a connection's confirmations are under 8 positions apart, and each request's round had doubled its 2 positions.
The origin gets the first item of every round, so it now subtracts the rounds. A higher limit would instead count a busier cluster without rounds as idle.

## The copies of an upstream

The estimate assumed one copy for each other ring member. With followers, the upstream sends a large message to its backups, the extra replica and its column, which on a ring of 5 is 6 copies instead of 4.
In the simulator, a flood of 1 MiB messages raised the others' p99 from 12.4 to 25.1 ms, above the limit of twice. Counting those copies admits 6 messages per second instead of 9, and gives 24.6 ms. A ring of 9 is unaffected.

Later changes of the timing made that 25.2 ms, against a limit of 25.07. Of 13,461 deliveries, 141 took 24 ms or more, and about 70% of those had the flooder's upstream at one end. They coincide with the seven large messages that were submitted in that second.
Sending the extra replica's copy only after a backup's answer gave 25.4 ms, and was not kept. By reading, a fix must let small messages pass a large one on a link, and bound what all links queue together.
A shorter `OVERSIZE_BURST` would probably pass the test, but only by moving the seventh message out of the measured second, so it was not tried.
The margin is small, because the wait probably follows the length of one burst more than their rate. Sending such a batch in paced parts would shorten it, and is not built.
