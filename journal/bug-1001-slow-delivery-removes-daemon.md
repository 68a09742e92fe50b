# 1001: a daemon that kept delivering slowly was removed

**Found by** an independent test of the core (a model), with real processes. It also occurs on 1f108d6.

**Symptom.** A daemon with 600 readers in one group has a quota of 5% of a core, and is sent 60 MB. It is removed for `removal_timeout` after 20 to 65 s, although its readers keep receiving.

**Cause.** It is the third cause of [993](bug-993-slow-downlink-removes-leaf.md), without a slow link. Below about 400 kB/s, the daemon passes no checkpoint within `removal_timeout`.
It was also moved as stalled, and each move discarded the checkpoints.
Besides, a daemon that is busy with the views of a suspension acknowledges all buffered items, and defers them. It then acknowledged nothing until it had delivered those.

**Fix.** A suspended daemon that is behind with its deliveries gets two rules of 993: the position in its header counts as acknowledged, and after its first move it moves only at doubling intervals.
While it delivers deferred items, it defers as many further bytes. One that delivers nothing advances no position, and is still removed.

**Failed attempt.** 07d5f45 had only the two rules. Its test passed, but the script still failed in 2 of 2 runs, 10 s after the daemon had reached the item of its suspension.

**Tests,** in `slow_catch_up.rs`: `leaf_that_keeps_delivering_slowly_is_not_removed` and `leaf_that_keeps_delivering_deferred_items_is_not_removed`.

**Script run.** It held in its one run, in which all 30,000 messages arrived within about 250 s.
