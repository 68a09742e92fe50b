# 4182: a fast reader's replay can still fall behind its groups (partly fixed)

**Found by** 2 of 980 history seeds, as `SlowReplay`. No fault is active, and the readers need less than the holders can serve.

| Seed | Load, before the scale factor | Result |
| --- | --- | --- |
| 1328 | Seven readers of 3.4 MiB/s from one origin with five holders | `expired` after 13 s, from a cursor of 1.9 s in a history of 7.2 s |
| 1279 | One reader of 48 MiB/s from one origin with two holders | `expired` after 5 s, from a cursor of 0.75 s in a history of 1.6 s |

**Cause.** Not traced. Both runs have 48 groups, so some filters are large. A replay had to carry all new messages until it was nearly current, so any rate below that of its groups ended in a gap.

**Fix.** A SUBSCRIBE of groups is [ordered at once](replay-handover.md), so the replay has a fixed end. Both seeds pass since then. A replay of a prefix, or one above its share of a full pool, still needs a history that is faster than its targets. The seed 6353 shows that for a prefix, while 19 readers resume together. The seed 234 has shown it since the fix of [4925](bug-4925-member-without-a-cursor.md), with 14 readers. That fix only delays another client's join. Without it, the replay completes after 12.3 s, in a history of 10 s. The simulator calls it `SlowPrefixReplay`.

**Test.** `open_bugs::replays_that_join_at_once_outrun_the_expiry`. `every_replay_within_the_capacity_of_its_holders_outruns_the_expiry` is the expected failure of the rest.
