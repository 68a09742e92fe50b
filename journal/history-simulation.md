# Simulating the limits of the history

## Problem

40,000 seeds missed every bug of the history that independent tests then found on real processes. The checker excused each gap of a run with a low retention, or whose faults had `commit_copies` hosts in total.
No run varied the history's limits or came near its rates, and no client answered its messages. [The simulator's page](../docs/internals/simulator.md) describes the generator and the rules that replace this.

## Decisions

| Question | Choice | Why not the alternative |
| --- | --- | --- |
| Reaching 8 MiB/s and 512 MiB | One factor divides the rates and sizes. The durations shrink 4 to 6 times | A store of the real size has a million messages. A scaled run has about 25 s of virtual time, and takes 2 s of a core |
| Pages | They shrink too | A page of 32 KiB would take a second at the scaled rate, and the timeouts would decide every read |
| A generator of its own | `--history` | New draws in the others would change every regression seed. The rules draw nothing, so they also judge the old runs with subscribers |
| Knowing what is stored | Two accessors of `Node`, read at a verdict and at a process's end | A model of the placement would repeat the product's mistakes. Only the ages and the evictions are sampled, every 50 ms |
| A request's deadline | Relative to the later requests of the same daemon | An absolute one needs an excuse for each stall of the ring |
| Open bugs | A violation is recorded, and the run continues | A panic at the first `DelayedRequest` would hide the rest of a quarter of the runs |

## Finds in 19671fec

That build had only the scale factor and the accessors added, and its simulated daemon reported its receive memory, as the real one did. The counts are of the seeds 0 to 399, and precede the corrections of the rules for the seeds 4000001298, 1400 and 1817 below.
A bug is assigned by the kind of violation and the run's faults. Only the seeds 27 and 658 were followed event by event.

| Violation | Seeds of 400 | Bugs, with a seed |
| --- | --- | --- |
| `LossWithoutCause` | 105 | Most have a low retention: 3300 and 2605 (9). A full receive budget: 3004 (175). Concurrent stops and then a crash: probably 2602 and 2805 (296). `leaf_only` hosts: 2804 (27) |
| `LossWithoutCause` in a rolling restart of a full store | 0, and 1 of the 135 small clusters below 1,000 | 2601 and 2800 (658) |
| `OmittedHistory` | 76 | During a partition: 2907 and 2363 (147). Two bugs were new: [4180](bug-4180-oldest-replay-starts-late.md) after a real loss (4), which is most of these, and [4101](bug-4101-recent-shard-counts-as-expiring.md) in a full store (68) |
| `FalseGap` | 23 | Behind a partial partition: 2904 (84). With lost datagrams: the false `lost` of 2604 (104). A false `expired` around a short partition (292) |
| `WrongGapReason` | 47 | Mostly `expired` for a history that its budget has discarded, as in 3300 |
| `SlowReplay` | 5 | 2610, 3007 and 3008 (234, 244, 252). These three still failed after the history had its own memory, and passed once all holders served a replay |
| `LateVerdict` | 6 | 3301 (123) |
| `ConcealedAbandonment` | 132 | 2801 and 2901 (14), 2906 (20) |
| `DelayedRequest` | 111 | 2470, 2483 and 3009 (6) |
| `EvictedFastReader` | 22 | 2709 and 3001 (12) |
| `UndoneLeave` | 33 | 3107 (12) |
| `LossInStopWithoutQuorum` | 11 | The restart in 2204 (115) |

**Not found:**

- 2607, 2806 and 3010. The timeout of a notice and the memory of a replay's targets are outside the simulated daemon.
- 2905. No false `lost` followed a short partition. It has the cause of 2907.
- 3003. An eviction at a full `history_bytes` is a cause, even if other stores are empty.
- 2608, 2611 and 3002. Runs have 48 MiB/s and filters above the limit, but no `SlowReplay` was traced to either. At that rate the history reaches back only 2 s.
- The changed bit of 2204. No run corrupts a store.

## Finds in the fixes

| Build | Find |
| --- | --- |
| With the history's own memory | 4180, and `expired` before the first page of a replay from the oldest position |
| With the report of abandoned replays | The checker rejected that report's join of `$daemons`. It now accepts exactly that view |
| With all holders serving a replay | 4101, and [4182](bug-4182-replay-below-capacity-expires.md), which is open |
| With a store that outlives its incarnation | [4181](bug-4181-backfill-outlives-its-slot.md) |

## Wrong first versions of the rules

| Symptom | Cause |
| --- | --- |
| A loss at the start of a quarter of the general runs | The first message's predecessor is the generation's initial position, which is no message |
| A loss after two crashes, with `commit_copies = 5` | The ring had three members |
| An omission in the operations' seed 4000001298 | The only copies were on paused daemons whose stop had already removed them |
| A false `expired` in the seed 1400 | One holder had evicted the message, and the other was unreachable. The replay waits only 1 s for it then, as designed |
| An omission of one message in the seed 1817 | The message after the replay's start was lost too, and with it the link that proves the range before it |
| No loss in any rolling restart | The lost messages were the oldest, and had expired by the last restart. Replays now start between the restarts |

## Limits

- The rules for speed (`SlowReplay`, `LateVerdict`, `DelayedRequest`, `EvictedFastReader`) judge only periods without a fault.
- A removed daemon counts against every message before its removal, because its store is gone before it can be read.
- The checker's own rule for gaps is off in a run that has these rules. Scripted runs keep it, now also with a low retention.
- Every history run has the newest protocol version.
