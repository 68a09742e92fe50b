# The digest of the sequencer's state

## Problem

Up to 100 replicas run the sequencer, and each decides alone which items its leaves get. A bug that depends on a replica's history, such as a snapshot that omits a field, or a flipped bit,
would lose messages without a notice: an upstream acknowledges an idle stream by itself, and a leaf skips every position that it has passed. No such divergence was known. Nothing would have shown one.

## What is hashed

| Option | Result |
| --- | --- |
| The encoded sequencer | The group table has up to a million entries, and its hash maps have no common order |
| The position only | It misses a wrong set of destinations, which is the silent loss |
| Each item, and the daemon table at each checkpoint | Chosen. A wrong group counts as soon as it changes an item, which is when it first does harm |

A message counts with its position, destinations, size and sender, or its payload id. Any other item counts with the CRC of its body.
With 400 slots, an item takes 10 ns, or 12 ns with its payload in the log, in a loop over 256 items on a shared machine with a load average near 50. At 400,000 items/s that is 0.5% of a core.
The digest is cumulative, so a lost report only delays the detection.

## How it is compared

| Option | Result |
| --- | --- |
| In the token, with an abort on a mismatch | Followers see no token. The successor of a diverged member cannot tell which of the two is wrong |
| Each follower with its feeder | A diverged relay would stop its healthy followers |
| Reports for any entry | Every replica needs the digests of thousands of entries, in each snapshot too |
| Checkpoints and reports in the log | Chosen. Every replica sees the same votes, and the removal of the leaves needs no further record |

The leader writes a checkpoint 50 ms after a change, and any other replica after 200 ms, because only its own state may have changed. An idle cluster writes none.
A report has under 30 bytes and waits for the replica's next control records, so 100 replicas add at most 60 kB/s to the log.

Only ring members vote. A sequencer removes a differing replica once a majority of the ring has matched its own digest at that checkpoint or a later one.
Without that condition a diverged leader removes the healthy members in its own table, and tells them so: the mutation `no-digest-majority` fails all 7 tests.
A replica stops once half of the ring differs from it. Both members of a ring of two therefore stop, since neither is known to be right.

## Who gets a notice

The sequencer removes the replica, and every daemon that it has served since its last matching report, including those that have moved since. The followers of a relay stay, because they only got entries from it.

The diverged replica ends its incarnation and joins again with an empty state. It first waits, for at most 0.5 s, until the log has its own report, and [delivers nothing](bug-2360-prefix-snapshot-diverges.md) meanwhile. If it stopped at the first sight of the majority,
the others would see an ordinary crash and move its leaves silently. It also tells its leaves directly, in case its table assigns it others. That datagram alone is not enough, because it can be lost: see the mutation `no-leaf-removal`.

In the simulator, all notices arrive within 150 ms of the corruption, for a leader, a member, a relay and a follower. 3,000 random runs reported no false divergence.

## Not solved

- A replica that crashes or is cut off between its divergence and its next report, about 50 ms and two rotations later, is not detected by the digest. Its leaves now [detect omitted items](bug-116-diverged-replica.md).
- The misled clients get wrong events until the notice. Preventing that would add a rotation to every message.
- A learner copies the leader's digest with its state. Such copies [no longer outvote](bug-116-diverged-replica.md#copies-of-a-diverged-leader) the older members.

## Faults that the new records exposed

They shifted the timing of every simulated run, and four other tests then failed. The figures are from further seeds without the digest.

| Fault | Frequency | Fix |
| --- | --- | --- |
| A new follower waited for a freed payload, which the leaf's previous upstream had acknowledged after the move | 0 of 16 seeds | A backlog skips to the ordered acknowledgement |
| A restored follower had forgotten an acknowledgement, and suspended its leaf for the gap | 2 of 16 | The peer answers such a request with the acknowledged offset |
| After its own brief partition, a coordinator excluded its successor | 44 of 1,500, now 0 | It repeats the token at its own promise too |
| The token reached a lossy member during the pre-vote, so the reformation removed nobody | 0 of 150 | A silence that has just ended also causes a probe for loss |

The last fix is tested with 80% loss, as in that run. At 60% the probe missed the member in 1 of 3 seeds, probably because late replies to the repeated `Prepare` count as replies to the probe.
