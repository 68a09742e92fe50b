# One rule for slow readers

[Excused bytes](excused-bytes.md) have since been [added to this rule](allowed-lag-and-excused-bytes.md).

## Problem

After a fault, the delayed events arrive at the speed of the link, and the daemon must tell that burst from a slow reader. It knew neither the length of the delay nor the reader's rate, and estimated both:
it decoded each frame to guess who had delayed it, modeled each library's read-ahead, and had three separate timeouts. That took 480 lines, 11 constants and 39 fields.
34 bugs came from it, in chains such as 960, 971, 1011, 1110 and 1221, 1160, 1315, 1360, 1422, 1511. [1160](bug-1160-recurring-catch-ups-keep-slow-reader.md) and [1422](bug-1422-suspended-leaf-keeps-slow-reader.md) were open.

## Rule

If no event is delayed by more than D, a reader that is as fast as its groups is never more than D behind their arrival. A slower one falls behind without a bound.
So the delay is stated as a number, and a reader is disconnected if it is above its limit, and an event has waited for it for longer than 1 s plus D. `clients/reader_lag.rs` is that pure function.

| Input | Source |
| --- | --- |
| The stream's lag | The header's byte `is_suspended`, in steps of 9%. Without a datagram or a quorum, the daemon lets the lag grow with the time |
| An origin's delay | The record `SendDelay`, which states twice the longest wait, and is repeated when the wait exceeds that |
| The daemon's pauses | The time by which an iteration is late, beyond 10 ms |
| Views of a daemon's change of state | 5 s to begin, and then a [credit](bug-2181-state-views-evict-reader.md) |

The first delayed events precede their report. That needed several cases before, and now none, because no decision is made within 1 s.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| The wait of the oldest event | Pairs of an offset and a time at each heartbeat | Not built. Heartbeats are 1 s apart, and more pairs need a bound |
| | One checkpoint, which is replaced when the reader passes it | Chosen. It never overestimates a wait, and at most doubles the time until a disconnect |
| The daemon's pauses | Add all of them to the allowed lag | Rejected on paper. With 5 s of pause in every 7 s, a reader that takes nothing would stay forever |
| | Add only those that precede the checkpoint | Chosen. They are exactly the time that a fast reader still lacks |
| When D is forgotten | Once the backlog has stayed under the limit | Rejected on paper. Pauses let a fast reader's backlog grow to the limit over minutes, and it would then be disconnected at once |
| | Once no event has waited over 0.5 s for the allowed lag | Chosen |
| The lag after a move | An index from positions to times on each replica | Not built. It needs a bound, and a place in snapshots |
| | One mark for each suspended daemon on each replica | Chosen. It overestimates by up to a factor of 2 |
| Sum or maximum of the inputs | Sum | Chosen. An origin's delay and the recipient's lag add up. Each input is a maximum over time, so recurring faults do not |

## What the property test found

It draws limits, rates, outages, pauses, steady delays and read-aheads. With 50,000 seeds for each property, no reader at 105% of its groups' rate or more was disconnected, and every one at up to 95% was. The repository runs 1,000.
Two combinations of pauses and a read-ahead are excluded, because the daemon cannot tell them apart:

- A reader at exactly 100% never recovers the time in which a pause has left it without events. A read-ahead hides that until the pause is forgotten, and its backlog later reaches the limit ([2152](bug-2152-read-ahead-hides-fast-reader.md)).
- A slow reader that has events during the pauses looks like a faster one that has waited for a refill. It stays, up to `receive_budget_bytes`, if its share of its groups' rate exceeds the share of the time in which the daemon runs.

## Runs

Each row is one run of six real daemons for 60 s, nine at once on four cores of a busy machine. The group has 500 kB/s, and its Python readers have a limit of 256 KiB. The cells give the second of each disconnect.

| Recurring fault | 0.2.0: stalled, a tenth, 1.25 times the rate | This rule |
| --- | --- | --- |
| None | 2, 2, stays | 2, 3, see below |
| The readers' daemon pauses for 5 s of 7.2 | 14, 22, stays | 58, stays, stays |
| For 0.4 s of 0.6 | 40, stays, stays | 23, 32, stays |
| For 0.2 s of 0.3, without a suspension | 2, 2, stays | 4, 7, stays |
| It is cut off for 7 s of 13 | 10, 10, stays | 22, 23, stays |
| For 0.5 s of 1 | 34, stays, stays | 8, 12, stays |
| The origin is cut off for 6 s of 12 | 10, 11, stays | 21, 22, stays |
| It pauses for 6 s of 12 | 18, 43, stays | 25, 26, stays |
| Two of three ring members pause for 6 s of 14 | 9, 9, **11** | 21, 23, stays |

Without a fault, the fast reader was disconnected after 30 s in that run. It made up for at most 20 ms of lost CPU time, so it was probably slower than its group, but that was not traced. With 0.2 s and less load, it stayed in 3 of 3 runs.
A slow reader thus goes sooner after short faults, and about twice as late after long ones. Long pauses of its own daemon postpone that most, because only running time counts ([2151](bug-2151-pauses-keep-stalled-reader.md)).
Without a fault, 0.2.0 disconnected a reader as soon as it exceeded its limit, which this rule also requires, so that run shows no new weakness.

## Cost

- A stalled reader can exceed its limit by 1 s of its traffic, and by 6 s after any daemon's change of state. Without a delay, it [does not get](bug-2201-limit-does-not-bound-a-stalled-reader.md) that backlog. Those events are stored once, within the budget.
- One origin's delay extends the allowed lag of every reader.
- A reader that is exactly as fast as its groups keeps its catch-up in memory. Before, it was disconnected after 5 s.
- An origin reports a delay of 10 s up to six times instead of twice.
- While a reader is blocked, the event loop runs at least every 10 ms. A pause is otherwise measured only from the next deadline.

**Also fixed.** An origin measured the end of its delay on two clocks, one with and one without its pauses. By reading, a report after a pause lasted longer by all earlier pauses of that process.
