# 1035: a cluster stop did not wait for a daemon that was cut off at its signal

**Found by** the simulator, when the schedules of [992](bug-992-stream-late-by-seconds-in-cluster-stop.md) ran with a partition instead of a late stream. 20 of those 120 failed.

**Symptom.** A daemon was cut off in both directions from before its signal, until over 2 s after the last signal that the others knew of. Its accepted sends were lost, with `no_quorum` and exit status 1.
If it had none, its clients missed the other daemons' last messages before `daemon_stopped`.
The script `fuzz_majority_restarts` showed a related case: the only running daemon was paused for 6 s, the others exited without a successor, and its client got `no_quorum`.

**Cause.** No report of its stop reached the sequencer, which waited only for active and stopping daemons. The remainder of 990 had the same cause.

**Fix.** One rule: a stop that ends the quorum is complete only once every admitted daemon has acknowledged its last message. The stop no longer guesses whether a daemon is dead. The failure detector decides that, by a removal.

| Detail | Reason |
| --- | --- |
| The suspension of a running daemon restarts the wait, and the sequencer grants no removal meanwhile | It can be cut off after its acknowledgement, and before its signal |
| Each daemon does so only once between two reports | Repeated suspensions would block the stop |
| A majority's 2.2 s for further signals count from the completion | A daemon that has returned must report its stop, or resume and take over the ring |

The awaited position is fixed, so a daemon that advances reaches it, and one that does not is removed. That bound failed for a daemon that joins again, which is [1201](bug-1201-rejoining-daemon-blocks-stop.md).

**Failed attempt.** The sequencer kept the stage `Draining` while a daemon without a report was suspended as silent. A daemon that returned and never resumed would have blocked the stop without a limit.

**Cost.** A stop that ends the quorum within `removal_timeout` of a crash lasts until that daemon's removal. No fix can avoid that, because a crash and a partition are indistinguishable until then.
The snapshot of protocol version 7 changed.

**Tests,** in `graceful_stop.rs`. These fail without the fix:

- `cluster_stop_waits_for_a_daemon_that_is_cut_off_at_its_signal`
- `slow_cluster_stop_waits_for_a_daemon_that_is_cut_off_before_its_signal`
- `majority_hands_the_ring_to_a_daemon_that_is_paused_at_the_signal`

`cluster_stop_waits_for_a_crashed_daemon_only_until_its_removal` and `repeated_suspensions_of_a_running_daemon_do_not_block_the_stop_of_a_majority` bound the cost.
A sweep that was not kept passed all its 1,428 schedules: 3 to 12 hosts, and a pause, a partition or outbound loss of 1 or 7 s, for each role and several times.

**Script runs.** `fuzz_stop_faults`, with a pause, a partition or outbound loss of 5 s from before the first signal, held in 9 of 9 runs. On 1d8108a all 9 lost messages.

**Replaced tests,** in `replicas/handover.rs`. Each required an exit while a recipient was still paused, which is the bug.

| Test | Now |
| --- | --- |
| `stop_of_a_cluster_waits_for_no_new_holder` | Its 5 s count from the crashed sender's removal. The recipient is `leaf_only`, resumes, and must get every message |
| `last_holder_is_not_demoted_as_slow`, `backoff_leaves_no_handover_without_a_holder` | The former holders crash after 5 s instead of exiting, so the recipient still depends on the new holder |
