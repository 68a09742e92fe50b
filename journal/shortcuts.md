# Shorter paths to the log, for records and for acknowledgements

## Problem

After [the extra replica](extra-replica.md), an agreed message took 12.6 hops at the median and 17 at the p99, and a safe one 31.

- 30 of 66 followers have a relay. Their records waited for its batch interval and took one more hop, and so did their acknowledgements.
- An acknowledgement waited for its member's own token visit. A safe message needs those of all members, so it always waited a whole rotation of 9 hops.

## Results

The simulator's example `load`, with 400 hosts, `--few-groups`, 0.75 s and seed 1. Latencies are p50 / p99 in ms. A hop of `delay-only` is 2 ms. Each row includes those above it, up to the chosen one.

| Change | `delay-only`, 30,000/s: agreed | Safe | `measured`, 60,000/s: agreed | Safe | A member's Mbit/s out there |
| --- | --- | --- | --- | --- | --- |
| None | 25.2 / 34.1 | 62.7 / 72.4 | 51 / 100 | 136 / 180 | 146 |
| The floor is forwarded | 25.3 / 34.1 | 53.0 / 62.7 | 51 / 105 | 126 / 175 | 147 |
| **Shortcuts** | **24.2 / 30.9** | **48.0 / 56.1** | **47 / 92** | **113 / 158** | **149** |
| No relays: each member feeds 7 or 8 | 23.3 / 27.9 | 43.8 / 49.8 | 55 / 108 | 133 / 187 | 215 |
| A member forwards late in the hop | 23.9 / 30.1 | 47.7 / 55.6 | | | |
| A feeder sends an entry before it applies it | | | 48 / 90 | 119 / 163 | 148 |

The first guess was that relays should go wherever a member's link has room. They should not: the further copies of the log lengthened a commit from 7 to 10 ms, and every message pays for the members' load about five times.
The last two rows gain too little for another timer or another call in the poll.

Later, with [paced links](link-clock.md), 80,000 sends/s and stalls of up to 5 ms, which make 1 ms visible:

| Change | Agreed | Safe | Mean of `ordering` |
| --- | --- | --- | --- |
| None | 35.4 / 50.1 | 69.7 / 86.0 | 17.4 |
| Released records do not wait for the feed's interval | 35.1 / 49.5 | 70.3 / 85.5 | 16.8 |
| **The same, and that interval is 1.7 times as long** | **34.1 / 48.5** | **69.2 / 84.9** | **16.2** |
| A member forwards to two holders, 2 and 3 hops ahead | 34.9 / 50.9 | 69.7 / 86.5 | 16.6 |
| It forwards late in the hop | 35.9 / 51.6 | 72.4 / 88.1 | 17.5 |
| One member fewer acknowledges each entry directly | 37.0 / 52.4 | 73.4 / 89.7 | 18.6 |

Acknowledgements and reports used to start each of the feed's batches, so a released batch usually waited a second time. Now they mostly travel with the records.

With paced links too, `delay-only` at 30,000 sends/s and seed 2 gives 21.0 / 25.6 ms for agreed messages, which is 10.5 hops at the median, and 39.3 / 44.8 ms for safe ones.

## Acknowledgements

| Option | Result |
| --- | --- |
| Forward them like client records | Not built. 400 acknowledgements in each hop would add about 10 Mbit/s to the log. They would also wait for the lease and the ring's window, which only they can open again |
| **Forward their floor** | A set of daemons and their lowest position, about 60 bytes in each entry. The holder merges those of all members. The member still orders the full acknowledgements at its own visit, so a lost floor costs only time |

The floor is the lowest *consumed* position, and not the lowest acknowledged one. A daemon that is restored from a snapshot detects that by the consumed position in the log, so no record may advance the other one alone:
its stream would start after items that it has lost. Every active daemon consumes a safe payload, so the floor passes that as early.

## Records

| Option | Result |
| --- | --- |
| A second channel from each follower to a member | Not built. The member would acknowledge each batch, and a link that fails only between those two would need its own detection and its own resubmission |
| Only a datagram to the member, and a resubmission after a timeout | Not built. With a loss of 0.1%, the sequencer would drop the records behind each gap, and over 1% of the messages would wait for that timeout |
| **A datagram to the member, and the same records through the relay** | The member receives about 1,000 more small batches per second and sends none. The feed alone is still complete and in order, so no change of feeder or ring has a new case |

The member drops the second copy by its offset in the follower's records. It keeps up to 16 shortcuts behind a lost one: each arrives before the relay's copy of its predecessor, so without that the follower would never return to the short path.
