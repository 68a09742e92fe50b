# 111: a restored ring member causes a silent gap (open)

**Found by** an independent test of the known issues (a model), with `restored_member_gap`.

**Symptom.** One of three hosts is cut off while the others deliver a message. Those two go down, and one is restored from an earlier memory snapshot. The third host's client stays connected, and gets another message at that position.

**Cause.** The restored member has forgotten an epoch. With the stale member it is a majority of the previous one, and it promises from memory.

**Fix.** None, and none was attempted. If the clocks are restored too, both daemons have exactly the state and the inputs of a run in which one host crashed and the restored one only paused, and there they must continue. So a complete fix needs state outside the snapshot, such as the hypervisor's generation id. If a clock shows the gap, a partial fix is possible: that member would count in a recovery quorum only when all members answer. A pause beside a crash would then end the generation.

**Test.** `snapshots::restored_member_causes_no_gap_at_a_stale_member`, an expected failure.
