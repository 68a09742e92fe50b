# 901: one distant learner blocks all promotions to follower for 30 s

**Open.** No fix was built. 1f108d6 has it too.

**Found by** an independent test of the core (a model), with the script `distant_host_blocks_followers`.

**Symptom.** Beside a host with 60 ms of delay, eight rolling restarts lowered the number of replicas from 19 to 11, and `wait` succeeded after each. No message was lost.

**Cause,** from reading. That learner is never ready, because its delay exceeds half a token timeout. Its transfer expires after 3 × `removal_timeout`, and no other follower's starts meanwhile.

**Test.** The expected failure `ring_handover::distant_learner_does_not_block_the_promotion_of_other_followers`, which passes with a delay of 1 ms.
