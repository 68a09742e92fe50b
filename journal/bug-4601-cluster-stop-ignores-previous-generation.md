# 4601: `stop --cluster` ignores a loss in the previous generation (open)

**Found by** an independent test with the record checker (a model), with real daemons.

**Symptom.** The ring was lost while a leaf's client waited for a replay. `stop --cluster` ran in the new generation, during that client's [drain](replay-drain.md). The client got `slow_reader` 2.4 s into the stop, and its daemon exited with 1, but the command exited with 0. The ring's loss, not the stop, causes the notice. Before the drain existed, the notice preceded the command.

**Cause,** by reading. `Lifecycle` skips `poll_stop` while `tail.has_waiting_clients()`. `Stop::advance_phase` takes `initial_slow_reader_count` in its first poll, which follows the notice, so the last phase is `Closed`.

**Untried fix.** Take that count in `Stop::new`, as `initial_discarded_count` is, or report `ClosedWithLoss` for discarded requests.

**Test.** `tests/open_bugs/bug_4601_cluster_stop_ignores_previous_generation.py` is an expected failure.
