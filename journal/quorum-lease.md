# The quorum lease

## Problem

Only one component may order messages. A ring learns that it has lost its quorum by suspending silent leaves, which takes
about one `suspicion_timeout` of running time, and its clock skips its own pauses. So a ring that resumed from a pause
ordered client records for about 100 ms, although its leaves had meanwhile formed a new generation. The simulator's check
for two ordering generations failed in 5 of the first 3,000 seeds.

A daemon can join another generation after `removal_timeout` without contact, or at once if it restarts.

## Options

| Option | Result |
| --- | --- |
| Abandon the generation after a pause of `removal_timeout` | Not built. It misses restarts, and pauses just below the timeout, and it disconnects the clients of a cluster that was paused as a whole |
| Delay the founding of a generation | Not built. Restarted daemons can also give a quorum to a generation that already exists |
| A lease of `removal_timeout` in real time, and a wait of 200 ms after new daemons form a quorum | 1 failure in 4,000 seeds: a round of verification ended before the member had taken over a failed member's leaves. With that fixed, 1 in 15,000: a ring paused for 700 ms while the other daemons restarted |
| A lease of about 500 ms, and a wait of 400 ms | Chosen |

The third option's flaw was that its lease was longer than its wait. A leaf that answered at time T cannot count in a
generation that orders before T plus the wait, so the lease may be no longer than that.

## Design

Each member verifies, in rounds of at least half a `suspicion_timeout`, that all its active leaves answer. The lease runs
from the start of the last complete round, on the clock that includes pauses. A member without a lease sets a flag in the
token, and no member adds client records. Control records still flow, so the ring suspends the silent leaves and then
either renews its lease or reports that it has no quorum.

An answer counts only if it echoes the number of the round. Without that, one replayed datagram renewed a lease (1 in 25,000 seeds).

The flag first shared the field for backpressure. A later change read that field only from the previous rotation's
summary, which a new epoch lacks, and newly promoted members ordered records during the wait. It now has its own field.

The wait first applied only when a new daemon gave a quorum to a generation that had none. In seed 3212575, a ring that resumed from a pause admitted a restarted daemon before it had suspended the ones
that had left, so its quorum never lapsed and it did not wait. The wait now applies whenever the quorum depends on a daemon that was admitted in the last 400 ms.

An epoch's first token carries no flag of the members that it has not yet visited, so a leader without leaves could order on its own lease. The first rotation now orders no client record.
This gap was found by reading, and no test reproduces it.

## Cost and limits

- The first sends of a new generation wait 4 `suspicion_timeout`, 400 ms by default. So can sends in a small cluster, if a daemon fails right after another has restarted.
- One failure does not outlast the lease. In virtual time the longest wait after a ring member's crash is 130 to 140 ms.
- The lease grows with the rotation time and with the silence limit on overloaded hosts, and the wait does not. There, a
  majority that restarts behind a partition can overlap the old ring by the difference. Order within a generation does not
  depend on the lease.
