# 1304: a burst kept a leaf at an upstream that could not hear it

It was a regression of 938473d, the fix of [1103](bug-1103-shaper-passes-batches.md).

**Found by** an independent test of the core (a model), with real processes.

A suspended leaf was not moved for 25 × `suspicion_timeout` after a burst. In two cases that exceeded `removal_timeout`, and its clients got `daemon_removed` although it reached other replicas.

| Case | Fix | Test in `slow_links.rs` |
| --- | --- | --- |
| With `suspicion_timeout_ms = 450`, one wait took 11 s | The wait has at most a third of `removal_timeout`, also after a transfer on a slow link | `leaf_leaves_an_unreachable_upstream_within_half_of_removal_timeout` |
| Each further upstream that could not hear the leaf sent it a burst, so the waits added up | A new upstream sends a suspended daemon a backlog of over 8 KiB only after its first answer | `leaf_with_a_backlog_finds_the_only_follower_that_it_reaches` |

Each test fails without its fix.

**Script runs.** Both scripts held in 3 of 3 runs. The leaf left its upstream after 3.7 s in the first, and the longest waits seen in the second were about 4 s.

**Cost.** A catch-up after a move starts one round trip, and up to 10 ms, later.
