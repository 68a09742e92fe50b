# 901: one distant learner blocked all promotions to follower for 30 s

**Found by** an independent test of the core (a model), with the script `distant_host_blocks_followers`.

**Symptom.** Beside a host with 60 ms of delay, eight rolling restarts lowered the number of replicas from 19 to 11, and `wait` succeeded after each. No message was lost.

**Cause,** from reading. That learner is never ready, because its delay exceeds half a token timeout. Its transfer expires after 3 × `removal_timeout`, and no other follower's starts meanwhile.

**Fix.** The leader abandons a transfer that is 1 s old if its shortest round trip exceeds that limit and another leaf could be promoted that has not [given way itself](bug-991-distant-learners-alternate.md). That applies to learners for the ring too.
It does not while the leader's own queue can explain the delay, as in [900](bug-900-distant-learner-slows-transfers.md).

**Cost.** The distant host still never becomes a replica, and gets a further snapshot after each such interruption.

**Test.** `ring_handover::distant_learner_does_not_block_the_promotion_of_other_followers`, which was an expected failure.
On cfd4a48 the script held in 3 of 3 runs.
