# Direct acknowledgements

## Problem

An entry was committed when the token had visited 5 consecutive members that held it. The other members learned that one hop later, so 5 hops after the entry was sent.
A hop between virtual hosts takes 1 to 2 ms. A message pays those 5 hops once, and a safe message twice.

## The rule

Each member keeps the highest `aru` that it has received from each other member in this epoch. The lowest of the `commit_copies` highest is committed.
A member's own value stops at its first promise. The rule of consecutive holders still applies too, so the token commits whatever lost acknowledgements do not.

| Choice | Rejected alternative | Reason |
| --- | --- | --- |
| Only where `commit_copies` members are a majority of the present ring | Everywhere, with `member_count - commit_copies + 1` promises | A ring of 9 with 2 copies would need 8 promises. Today it also survives any 4 failures of which no two are neighbors. With the chosen rule, every majority of promises includes an acknowledging member, and reformation is unchanged |
| Not for exactly half of the ring | `member_count <= 2 * commit_copies`, which the model shows to be safe for the log | The lease is reduced when guests can commit alone, which it takes to need a majority or consecutive members. Half of the ring would be a third case |
| At most 16 members, and no flat ring | No limit | Each entry costs `(commit_copies - 2) * (member_count - 1)` datagrams |

The default `commit_copies` is a majority of every ring of up to 9.

## Who sends

If every member acknowledges every entry to every other, a visit costs 73 datagrams instead of 9. But every member has two acknowledgements for nothing: the entry's header carries its sender's,
and the successor's entries carry the second one hop later. So 3 more members suffice. They are the sender's predecessors, which are furthest from the token.
If one of them is late, the next holder's entries replace its acknowledgement.

The simulator, with 60 daemons of which 21 are followers, a one-way delay of 1.1 to 1.3 ms, and 10,000 messages/s. Latencies are p50 / p99 in ms.

| Members that acknowledge in separate datagrams | Agreed | Safe | Agreed, with 0.7 to 1.7 ms and 0.1% loss | `Progress` datagrams per hop |
| --- | --- | --- | --- | --- |
| Consecutive holders only | 17.4 / 24.6 | 36.3 / 45.4 | 19.4 / 28.7 | 0.3 |
| 0: piggybacked only | 16.9 / 24.2 | 36.0 / 45.0 | 18.6 / 27.4 | 0.3 |
| 1 | 15.6 / 23.1 | 34.1 / 43.4 | 17.2 / 26.1 | 7 |
| 2 | 14.6 / 21.9 | 33.6 / 40.2 | 16.0 / 24.8 | 13 |
| **3** | **14.1 / 21.4** | **32.2 / 39.3** | **15.4 / 24.1** | **19** |
| 4 | 14.1 / 21.4 | 32.4 / 39.2 | 15.2 / 23.8 | 26 |
| All | 14.1 / 21.5 | 32.3 / 39.7 | 15.0 / 23.8 | 48 |

Without followers, 3 members take agreed messages from 13.7 / 20.0 to 10.1 / 16.3 ms, and safe ones from 32.7 / 39.2 to 24.1 / 32.2 ms. The gain is 2.7 to 3 hops.

## When they send

Real daemons on one machine with a load average of 19 to 37 on 32 cores: 40 daemons, 3,000 clients and 15,000 messages/s of Torvane's mix, for 5 s.
Each cell has the agreed p50 in ms of three alternating runs, and the median of a member's cores. The third runs had the highest load.

| One-way delay | Followers | Consecutive holders | Piggybacked only | With separate datagrams |
| --- | --- | --- | --- | --- |
| 1.2 ms | 21 | 22.1, 23.3, 26.5; 0.32 | 21.3, 22.3, 32.6; 0.33 | 16.5, 17.0, 22.8; 0.43 |
| 1.2 ms | 0 | 16.3, 17.0, 18.8; 0.30 | 15.5, 15.1, 17.3; 0.30 | 12.5, 11.6, 14.2; 0.33 |
| 50 µs | 21 | 4.3, 7.0, 4.8; 0.42 | 5.5, 5.6, 6.6; 0.39 | 4.1, 7.1, 4.3; 0.42 |
| 50 µs | 0 | 2.6, 3.3, 3.3; 0.56 | 1.9, 2.6, 5.3; 0.59 | 2.8, 3.1, 4.3; 0.57 |

With 1.2 ms and followers, the agreed p99 went from 35.6, 37.9 and 46.9 to 26.5, 26.9 and 46.9 ms, and the safe p99 from 66.6, 68.1 and 81.4 to 51.5, 51.5 and 81.4 ms.
That costs a member up to 0.1 cores, and 2,300 datagrams/s each way. With 50 µs, the differences are within the noise.

The first guess was that the cost depends on whether members serve leaves. It depends on the hop: the gain is proportional to its duration, and the rate of datagrams to the inverse.
With hops of 0.2 ms, separate datagrams added about 40% to a member's total and gained nothing measurable. So a member sends them only while its smoothed hop time is at least 750 µs,
which limits it to about 3,500 datagrams/s in a ring of 9. Piggybacking is always on. Hops between 0.4 and 1.3 ms were not measured, so the threshold rests on that limit.

## A mistake

The first version announced a commit only if the visit itself had made it. A holder can now have committed an entry earlier, with its own acknowledgement, which the others lack.
They would have waited up to a rotation. A holder now announces whatever exceeds the `commit_seq` of the token that it received.

## Checks

| Rule | Counterexample in the model | Patch in `crates/sim/mutations` |
| --- | --- | --- |
| A promise stops acknowledgements | Yes | `acknowledgement-after-promise` |
| `commit_copies` members are a majority | Yes | `minority-acknowledgements` |
| A commit needs `commit_copies` acknowledgements | Yes | `missing-acknowledgement` |
| Acknowledgements start empty in each epoch | Yes | None. The state is created with the epoch |

A test in `log_safety.rs` detects each patch. The direct rule raises the model's state counts up to sevenfold, to 561,461 for 3 nodes with 3 copies. A campaign of 10,000 seeds passed.

The changed timing exposed a race in the reason for a demotion. A follower reports in answer to a status in its feed, so one with a stalled feed counted as unresponsive or as lagging, whichever limit expired first. It now counts as lagging.
