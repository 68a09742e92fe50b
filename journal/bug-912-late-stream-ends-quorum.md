# 912: a daemon with a late stream ended the quorum of a cluster stop

**Found by** an independent test of the core (a model), with the script `slow_leaf_ends_quorum_of_stop`.

**Symptom.** With signals 1.6 s apart, the last daemon gave `no_quorum`, and none of its accepted sends was delivered.

**Cause.** That of [910](bug-910-late-stream-leaves-cluster-stop.md), in the wait of a daemon that the quorum needs. That wait also equalled the documented gap of 2 s, which left no time for the next report.

**Fix.** The fix of 910, and a wait of 2.2 s. After its request, such a daemon no longer exits after 0.5 s of its upstream's silence. It exits once the quorum has ended, or no item has arrived for 2 s.

**Cost.** A stop that ends the quorum takes 0.2 s longer, and up to 1.5 s more for a leaf that loses its upstream then.

**Tests.** `graceful_stop::daemon_with_a_late_stream_does_not_end_the_quorum_of_a_cluster_stop` and `cluster_stop_with_gaps_of_2_s_orders_every_send` fail without the fix. The first still failed with the fix of 910 alone.

**Script runs.** It held in 3 of 3 with the fix.
