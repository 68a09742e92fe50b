# 408: a daemon with one broken link was never served

**Found by** independent tests of the ring and of the recorded histories, and a design review (models), with the scripts `admission_over_broken_link`, `rejoin_broken_link`, `reattach_to_follower` and `follower_keeps_unreachable_feeder`.

**Symptom.** A daemon was never admitted, lost its clients although it reached the followers, or was promoted and suspended repeatedly.

**Cause.** The choice of an upstream or a feeder was deterministic, so each attempt repeated it. Only ring members took requests.

**Fix** (d513fbf). A repeated join moves the daemon to the replica that has received it. Followers admit and take over daemons that reach no ring member. A promotion avoids the feeders of earlier suspensions.

**Cost.** The sequencer keeps up to 16 failed feeders for each daemon.

**Tests.** `broken_links::daemon_is_admitted_without_a_link_to_its_first_upstream`, `daemon_that_reaches_only_one_kind_of_replica_is_served` and `follower_does_not_get_an_unreachable_feeder_again`.
