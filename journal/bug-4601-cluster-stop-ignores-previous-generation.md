# 4601: `stop --cluster` ignores a loss in the previous generation

**Found by** an independent test with the record checker (a model), with real daemons.

**Symptom.** The ring was lost while a leaf's client waited for a replay. `stop --cluster` ran in the new generation, during that client's [drain](replay-drain.md). The client got `slow_reader` 2.4 s into the stop, and its daemon exited with 1, but the command exited with 0. The ring's loss, not the stop, causes the notice. Before the drain existed, the notice preceded the command.

**Cause.** `Lifecycle` skips `poll_stop` while the clients of a lost generation wait, and the stop took its initial count of slow readers only in its first poll. And that count had only the daemon's own evictions, and no replay that the node had abandoned.

**Fix.** The count precedes the first poll of the stopping daemon, and includes abandoned replays. The first half alone, which was the guess from reading, left the script failing.

**Test.** `tests/open_bugs/fixed_4601_cluster_stop_ignores_previous_generation.py`.
