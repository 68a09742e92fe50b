# 1421: a member's late request made a majority's restart lose the ring

**Found by** an independent test of the stops (a model), with the script `late_member_loses_ring`. The fix of [884](bug-884-majority-restart-loses-ring.md) was incomplete.

**Symptom.** Four of five hosts stopped without any fault, and started once all had exited. In 4 of 82 such restarts, the fifth host's client got `no_quorum`.

**Cause.** The leader removed only the members whose requests were ordered. Three removals ended the quorum, so the fourth request never was. That daemon exited as a member of a ring of two.

**Fix.** Once the first removal of such a stop is granted, and a running daemon can keep the ring, every stopping member counts as leaving. One that has not asked becomes a leaf, and still counts for quorum.

**Cost.** None found.

**Test.** `graceful_stop::member_with_a_late_request_leaves_the_ring_with_the_stopping_majority` fails without the fix.

**Script runs.** 15 rounds with a pause of 30 ms held. That is too few to show the absence of the race.
