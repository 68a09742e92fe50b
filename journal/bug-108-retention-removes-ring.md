# 108: the retention limit removed most of the ring

**Found by** an independent test of the payloads (a model), with `retention_removes_ring`.

**Symptom.** The generation ended, and every client was disconnected.

**Cause.** The sequencer removed ring members at once, like leaves, without a reformation.

**Fix.** 2418840: a removal of a member, other than for a restart or a divergence, only sets `pending_removal`. The leader takes the member off the ring as for a stop. If all members are due, it releases half of them, which can join again and replace the rest.

**Cost.** A member's removal waits for a reformation.

**Test.** The unit test `ring_member_is_removed_only_once_it_has_left_the_ring_whatever_the_reason`. It was not run against the code without the fix.

**Script runs.** It held in 1 of 1.
