# 1100: a paused follower of a lost ring postponed every notice

**Found by** an independent test of the core (a model), with the script `paused_follower_postpones_notice`.

**Symptom.** A follower paused for 8 s, and most ring members crashed 20 ms later. All clients got `no_quorum` after 18 s instead of 10.5 s.

**Cause.** The follower took its feeder's queued datagrams for a working ring, and told the other daemons that the generation had a quorum. The fix of bug 1070 covered only ring members.

**Fix.** After a pause of five token timeouts, a follower counts as working only once its feeder has acknowledged a later report.

**Cost.** After such a pause, a follower that still has its role serves its leaves one round trip later.

**Test.** `ring_loss::paused_follower_of_a_lost_ring_does_not_postpone_the_notices`, which fails without the fix.
