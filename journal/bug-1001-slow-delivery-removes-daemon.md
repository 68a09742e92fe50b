# 1001: a daemon that kept delivering slowly was removed

**Found by** an independent test of the core (a model), with real processes. It also occurs on 1f108d6.

**Symptom.** A daemon with 600 readers in one group has a quota of 5% of a core, and is sent 60 MB. It is removed for `removal_timeout` after 20 to 65 s, although its readers keep receiving.

**Cause.** It is the third cause of [993](bug-993-slow-downlink-removes-leaf.md), without a slow link. Below about 400 kB/s, the daemon passes no checkpoint within `removal_timeout`.
It was also moved as stalled, and each move discarded the checkpoints.

**Fix.** A suspended daemon that is behind with its deliveries gets two rules of 993: the position in its header counts as acknowledged, and after its first move it moves only at doubling intervals.
One that delivers nothing advances no position, and is still removed.

**Test.** `slow_catch_up::leaf_that_keeps_delivering_slowly_is_not_removed` fails without the fix.
