# 1204: cut-off hosts split a cluster stop (open)

**Found by** an independent test of the fix of [1035](bug-1035-cut-off-daemon-in-cluster-stop.md) (a model), with the script `cut_off_rack_splits_cluster_stop`. 1d8108a has it too.

**Symptom.** 21 hosts were signalled 60 ms apart, and seven consecutive ones were cut off for 2 s. The clients of the first three hosts got none of their messages before `daemon_stopped`.

**Cause.** The missing reports make a gap of over 300 ms while the others are still a quorum, so the first daemons leave as in a rolling restart.

**Why it stays.** The sequencer has the same input when a minority stops beside a crashed rack. A fix would delay every stop within `removal_timeout` of any crash. It was not attempted.

**Test.** `graceful_stop::first_daemon_of_a_cluster_stop_waits_for_cut_off_daemons_with_later_signals` is an expected failure.
