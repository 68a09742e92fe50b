# 1141: 2 s of silence ended the leaves, and thus the quorum, of a cluster stop

**Found by** a review of the remaining exits in `advance_stop` (a model), after the fix of [1035](bug-1035-cut-off-daemon-in-cluster-stop.md). It was shown in the simulator.

**Symptom.** Five hosts stopped while a leaf lagged by 6 MB, and the ring was cut off for 2.5 s. That leaf's client got 70 of 300 messages, and then `daemon_stopped`.

**Cause.** A leaf that had the last message exited after 2 s of its upstream's silence, although the stop was incomplete. Without a quorum, the other daemons exited after `removal_timeout`, in the middle of the catch-up.
The fixes of 992 and 1071 had exempted ring members and followers from this exit.

**Fix.** The exit is deleted.

**Cost.** A leaf that misses the end of a cluster stop exits after `removal_timeout` instead of 2 s.

**Test.** `graceful_stop::leaves_keep_the_quorum_for_a_late_leaf_after_an_outage_during_a_cluster_stop` fails without the fix.
