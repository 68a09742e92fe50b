# 4182: a fast reader's replay can still fall behind its groups (open)

**Found by** 2 of 980 history seeds, as `SlowReplay`. No fault is active, and the readers need less than the holders can serve.

| Seed | Load, before the scale factor | Result |
| --- | --- | --- |
| 1328 | Seven readers of 3.4 MiB/s from one origin with five holders | `expired` after 13 s, from a cursor of 1.9 s in a history of 7.2 s |
| 1279 | One reader of 48 MiB/s from one origin with two holders | `expired` after 5 s, from a cursor of 0.75 s in a history of 1.6 s |

**Cause.** Not traced. Both runs have 48 groups, so some filters are large. A replay must still carry all new messages until it is nearly current, so any rate below that of its groups ends in a gap. A join at the start of the replay would remove that condition. No fix was tried.

**Test.** `open_bugs::every_replay_within_the_capacity_of_its_holders_outruns_the_expiry` is the expected failure.
