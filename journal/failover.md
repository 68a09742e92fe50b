# The cost of a silent replica

## Problem

On 100 hosts at 150,000 sends/s, other clients waited 1.3 s after a member's pause and 2.1 s after its crash, with refusals. No simulated test showed that.

`crates/sim/examples/failover.rs` does. It has round trips of 2 to 3 ms, limited links, and on every daemon a stall of up to 40 ms about once a second. At full size a member's pause cost 1,284 ms, but one run took 4 minutes.
The figures below are single runs with `--daemon-count 110 --replica-count 50 --rate 30000 --link-mbit-s 150`, which has the same shape. Without a fault its longest wait is about 125 ms.

| Fault | Before | After | Every role is filled after |
| --- | --- | --- | --- |
| A member pauses | 920 ms, with refusals | 428 ms | 0.64 s |
| A member crashes | Not run | 428 ms | 0.64 s |
| A follower pauses | 262 ms | 252 ms | 0.25 s |
| A leaf pauses | Not run | 169 ms | |
| A tenth of the daemons crash | Not run | 789 ms | 1.06 s |

No send was refused afterwards. Before the longer limits for [stalling hosts](#a-general-stall) and the new detector of slow replicas, the two crashes cost 361 and 609 ms.

One run of `torvane.toml` with real daemons, on a shared machine with 32 cores, had waits of 209 ms for a leaf's pause, 281 ms for a member's pause and 277 ms for its crash.
Detection took 165 to 178 ms of that, probably because slow acknowledgements had raised the silence limit. The goal of 200 ms is not met.

The changes of the next two sections were not measured separately. The first shortened the stall from 255 to about 150 ms.

## The stall

The token timeout was the silence limit plus three rotations. The coordinator then waited four retry intervals for the promise of a member that had been silent all that time, and a healthy member that stalled in that wait was excluded.

Members now send heartbeats while the token is overdue. One that has sent none gets one retry, and the others 40 ms more than before.

| Token timeout | Result |
| --- | --- |
| The larger of the limit and about three rotations | A safe message of 1 MiB on links of 160 Mbit/s kept the token in a queue for 103 ms, and a healthy member was excluded |
| The limit plus one rotation | The same queue reached 130 ms |
| The same, counted from the last entry that arrived | Delayed duplicates postponed the reformation indefinitely |
| The same, for new entries only | Chosen |

## The backlog

The wrong guess was the intake window, which never shrank in the trace. The time went to duplicates. Every origin submitted its backlog again, while the first copy still waited at the feeders. Backups and log carried it twice, and again after the promotion.

| Option | Assessment |
| --- | --- |
| Discard the queued records, and let the origins repeat them | Not built. The backups would still get every payload twice |
| The upstream filters the origin's second copy | Not built. It needs the upstream's copy too |
| The upstream keeps what it has submitted, and feeders discard the records of an earlier epoch | Chosen. Origins no longer react to a ring or a feed |

## Repeated partitions

With 120 partitions of minorities of 16 daemons, 32% of the sends were refused and a message waited 8.8 s. A resumed daemon counted for quorum only after one lease, which [its echo had made unnecessary](quorum-lease.md#rounds-that-each-daemon-echoes).
Without that wait, and without the resumption backoff while there is no quorum, 15 runs refused at most 7 of 200,000 sends. The longest waits were 0.68 to 0.91 s in 13, and 1.00 and 1.15 s in two.

That was unsafe, and the wait is back. An independent review restored a daemon from a memory snapshot into its old generation while a newer one, which had a lease on it, was paused. The old one resumed it, and both ordered.
`daemon_restored_into_its_old_generation_does_not_count_for_both` has the schedule. With the wait, the test's run still refuses under 0.1%, but a message waits 4.4 s. Skipping the wait after a silence too short for another generation to admit the daemon came [later](bug-418-repeated-partitions.md).
A minority that has most of the ring stops the ordering until the partition ends, which takes up to 0.9 s.

Resetting the promotion backoffs once most daemons have failed did not shorten those waits. It stays, because the ring is then complete soon after the last partition.

## A general stall

On 400 hosts, a moment in which all were slow took the ring from 9 to 3 healthy members. In the simulator every daemon stalls for 50 to 300 ms, for a quarter of 3 s. The table has 12 seeds.

| Option | Reformations that excluded members |
| --- | --- |
| Before | 5 to 11 |
| Members report their own stalls, which raise the token timeout | 0 to 5. The reports of excluded members had an old epoch, and promoted members knew of none |
| A report counts in any epoch, and heartbeats repeat the longest | 0 to 2. Chosen |
| A longer timeout after every exclusion | Not built. It would also slow the response to repeated partitions, in which nobody stalls |

The first members to stall are still excluded, because nothing yet distinguishes that from a pause.

## Flat rings of hundreds

Regression seed 6324817, a flat ring of 400, took 3.4 s to exclude a partitioned member, and restarted daemons gave `no_quorum`. It needed two changes, and each alone still failed it.

- New members assumed 1 ms per hop, so they refused pre-votes for most of a second. Their first estimate of a rotation is now at most 128 ms.
- A coordinator waited about 200 ms for the silent member, and the earliest of 399 backoffs ended at 212 ms, during its proposal. Rings without heartbeats now back off one phase longer.

Limiting the reformation timeout to the token timeout came first, and did not suffice.
