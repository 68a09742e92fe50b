# 1035: a cluster stop does not wait for a daemon that is cut off at its signal

**Open.** It was not shown on real processes.

**Found by** the simulator, when the schedules of [992](bug-992-stream-late-by-seconds-in-cluster-stop.md) ran with a partition instead of a late stream. 20 of those 120 failed.

**Symptom.** A daemon is cut off in both directions from before its signal, until over 2 s after the last signal that the others know of. Its accepted sends are lost, with `no_quorum` and exit status 1.
If it has none, its clients miss the other daemons' last messages before `daemon_stopped`.

**Cause.** No report of its stop reaches the sequencer, which cannot tell it from a daemon that has crashed.

**Attempt.** The sequencer kept a majority's stop in the stage `Draining` while a daemon without a report was suspended as silent. All 120 schedules then passed. It was not kept:

- Every cluster stop within `removal_timeout` of a crash lasts until that daemon's removal. `replicas::handover::stop_of_a_cluster_waits_for_no_new_holder`, which allows 5 s, failed.
- By reading, a daemon that returns and never catches up would block the stop without a limit.

**Possible fix.** A flag in `StopState` that raises the wait in `check_departure` to `removal_timeout` would bound the second point. Any fix has the first cost.

**Test.** `graceful_stop::cluster_stop_waits_for_a_daemon_that_is_cut_off_at_its_signal` is an expected failure.

The script `fuzz_majority_restarts` showed a related case in 1 of 4 seeds. The only running daemon was paused for 6 s, the others exited without a successor, and its client got `no_quorum`.
