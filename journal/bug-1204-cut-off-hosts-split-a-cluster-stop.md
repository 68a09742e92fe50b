# 1204: cut-off hosts split a cluster stop

**Found by** an independent test of the fix of [1035](bug-1035-cut-off-daemon-in-cluster-stop.md) (a model), with the script `cut_off_rack_splits_cluster_stop`. 1d8108a has it too.

**Symptom.** 21 hosts were signalled 60 ms apart, and seven consecutive ones were cut off for 2 s. The clients of the first three hosts got none of their messages before `daemon_stopped`.

**Cause.** The missing reports made a gap of over 300 ms while the others were still a quorum, so the first daemons left as in a rolling restart.

**Fix.** With gaps of under 100 ms between the signals, k unreachable daemons make a gap of under (k + 1) × 100 ms between the reports.

| Rule | Reason |
| --- | --- |
| A stopping daemon waits 100 ms longer for each running daemon that is suspended, up to `removal_timeout` | Each can have had the next signal |
| The sequencer then sends a query to the running daemons, and grants the removal once every active one has acknowledged it | A suspension can follow the end of the wait, as after a reformation. It makes the request void, like a further report |
| A stopping daemon repeats its report at the query | After a short outage, the acknowledgement could precede the next periodic report |

**Rejected.** A wait for the removal of each suspended daemon would delay every stop beside a crashed host by up to `removal_timeout`.

**Cost.** A stop that keeps the quorum takes one round of acknowledgements more, and 100 ms more for each suspended daemon. The stop item, the stop record and the snapshot of protocol version 7 changed.

**Tests,** in `graceful_stop.rs`. Both fail without the fix:

- `first_daemon_of_a_cluster_stop_waits_for_cut_off_daemons_with_later_signals`, which was an expected failure
- `first_daemon_of_a_cluster_stop_waits_for_daemons_that_are_cut_off_after_its_signal`

A sweep that was not kept had 162 schedules: with and without followers, 0 to 2 cut-off ring members, and outages of 0.2 to 4 s. 128 failed without the fix, and none with it.

**Changed test.** `member_replacement::promoted_member_fetches_its_old_gaps_from_the_leader` uses a stop beside two crashed hosts to start a reformation at a given time.
It signals 195 ms earlier, so that the reformation keeps that time. Its faults, limits and assertions are unchanged.

**Script runs.** It held in 3 of 3.
