# 414: a ring whose members all needed a lost payload gave no notices

**Found by** an independent test of the data path (a model), with the script `lost_payload_blocks_ring`.

**Symptom.** With only `leaf_only` hosts left, the clients of 8 members had no event and no notice for 60 s.

**Cause.** Each member waited for its replacement. With all of them leaving and no learner, the leader had no ring to plan.

**Fix** (2418840). Half of the members leave first. They join again, and replace the others.

**Cost.** The ring tolerates fewer failures between the two steps.

**Test.** `replicas::payload_loss::ring_whose_members_all_need_a_lost_payload_gives_notices` in the simulator. The script held in 3 of 3 runs on bf408e7 and again on b316056.
