# 1622: followers that are demoted together fill each other's downlinks (open)

**Found by** an independent test of the fix of bug 1522 (a model), with the script `several_demoted_followers_are_removed`. 1f108d6 has the bug too.

**Symptom.** The downlinks of four followers dropped to 1.5 Mbit/s under load. In 5 of 10 runs, up to four were removed after 10 s, and their clients got `daemon_removed`. Four leaves on such links stayed.

**Cause.** Only a current replica discards its backlog for a demoted peer. A former one keeps sending its queued backups and pushes to the other former ones.

**Why it stays.** No fix was tried. A former replica could discard those at its own demotion, but the same links hand over its payloads, and that change needs a longer test for lost payloads than was possible.

**Test.** `slow_links::several_followers_with_slow_downlinks_receive_a_burst_as_leaves` is an expected failure. It passes with four leaves instead.
Two earlier versions, with one burst to one group, did not show the bug.
