# 1071: 2 s of silence ended the followers in a cluster stop

**Found by** an independent test of the fix of [992](bug-992-stream-late-by-seconds-in-cluster-stop.md) (a model), with the script `silence_ends_cluster_stop`.

**Symptom.** 44 hosts stopped while two leaves lagged, and the network failed for 3 s. Their clients got 3 to 13 of 20 flushed messages, and then `daemon_stopped`.

**Cause.** Only ring members were exempt from the exit after 2 s of silence, although followers serve leaves and hold payloads.

**Fix.** Every replica is exempt.

**Cost.** A follower that misses the end of the stop exits after `removal_timeout`.

**Test.** `graceful_stop::follower_serves_its_late_leaf_after_an_outage_during_a_cluster_stop`, which fails without the fix. Its first version checked only the deliveries and began the outage earlier, and passed without the fix.
