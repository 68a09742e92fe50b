# One clock for the failure detectors

## Problem

An upstream must not blame a daemon for a stall of the ring: no acknowledgement can be ordered meanwhile, and the upstream may be the one that was cut off. Each timer compensated for that by itself,
with ten fields in four structs and three different rules. [700](bug-700-ring-stall-removal.md), [864](bug-864-stall-counts-as-repetition.md), [1501](bug-1501-stalls-hide-a-crash.md) and [1620](bug-1620-stalls-hide-a-lag.md) were each a timer that lacked a rule, or had the wrong one.

| Timer | Rule before |
| --- | --- |
| Silence of a leaf or follower | Restart, or omit the stall if the silence has outlasted the last restart |
| Lag, late period, wait for a payload | The same, with another start |
| Time until a removal | Omit the stalls, but only for 1 s after the last one |
| Time until a move, a stalled feed | None |

## Options

| Option | Verdict |
| --- | --- |
| A second time type, in which every timer stores its start | Not built. The channel's times also drive retransmissions, so each would be stored twice |
| A clock that stops once a visit is overdue | Not built. The first 50 ms and three rotations of a stall would count. With an idle leaf's 25 ms, that leaves it under 25 ms to answer an upstream that was cut off |
| A list of the stalls, which is subtracted from a plain time at each reading | Chosen. A timer has no state but its start. A reading after the last stall costs one comparison |

`Context::now` already omitted the process's pauses. The clock has no threshold of its own, and `REMOVAL_GRACE_PERIOD` is deleted.

Only a timer whose expiry suspends, demotes, moves or removes a daemon reads it. The age of an answer that allows a resumption does not, because a stall would then keep the last answer of a crashed daemon fresh.
Nor do heartbeats, the lease, or a daemon's own time until a notice.

## Result

A ring member runs for 20 ms of each 100 ms, and a leaf's delay rises in steps of 50 ms. Each cell has 12 seeds, and gives the time from the last step to the suspension.

| Delay | With the clock | Before |
| --- | --- | --- |
| 100 ms | Stays active | Not run |
| 200 ms | 2.1 to 2.3 s | Stays active, in its one seed |
| 400 ms | 1.3 to 1.6 s | Not run |
| 1.5 s | Before the last step | Suspended, in its one seed |

A delay of 100 ms is near the margin of 25 ms on this clock. It is also about the wait that the member itself causes.

**First version.** It omitted the whole time between two visits, and those figures are from it. The test of a missing payload, which had failed in 3 of 6 seeds, still failed in 6 of 12: its safe message waited 4.7 s instead of 2.3 to 2.5.
A move of the recipient was the wrong guess. A follower learns of visits only every 10 ms, so some counted 10 of the 20 ms in which the ring worked. With a stall after every visit, the clock would never have advanced.
The first 10 ms of a stall now count, as those of a pause do.

## Cost

- A stall postpones a removal by its whole length. Before, that ended 1 s after the last stall. A daemon's own notice still follows real time.
- A stall no longer restarts a silence, so a leaf that was silent for 60 ms before it has 30 ms afterwards.
- Beside that throttled member, every detection takes three to five times as long.
