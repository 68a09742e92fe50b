# 604: a stopping leaf exited before its stop was ordered

**Found by** an independent test of the core (a model). Its report is lost, so the match of this number to this fix is inferred.

**Symptom.** A leaf that stopped during a stall of the ring was reported as failed.

**Cause.** After its request for removal, it exited as soon as the cluster was unavailable.

**Fix.** While a quorum remains, it waits for its removal, for up to `removal_timeout`.

**Cost.** Such a stop lasts as long as the stall.

**Test.** `stalled_recovery::leaf_that_stops_during_a_stall_of_the_ring_is_reported_as_stopped`, which fails without the fix.
