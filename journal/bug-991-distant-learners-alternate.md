# 991: beside two distant hosts, a ring member's stop did not end

**Found by** an independent test of the fix of [901](bug-901-distant-learner-blocks-followers.md) (a model), with the script `stop_beside_distant_hosts`. It was a regression of 3aa951f.

**Symptom.** Three near hosts formed the ring, and both leaves were too distant for it. A member had not exited 120 s after SIGTERM, against 5.5 s before.

**Cause.** Each leaf's transfer gave way to the other's after 1 s. Every new snapshot counted as progress, which extends a stop.

**Fix.** A leader remembers the learners that have given way, and no transfer gives way to them.

**Cost.** A leaf whose path has recovered can wait for a distant learner's transfer to expire, as before the fix of 901.

**Test.** `ring_handover::member_stops_although_every_leaf_is_too_distant_for_the_ring`, which fails without the fix.
