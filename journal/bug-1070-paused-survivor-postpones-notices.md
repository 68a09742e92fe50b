# 1070: a paused survivor of a lost ring postponed every notice

**Found by** an independent test of the fix of [902](bug-902-late-token-hop-postpones-notices.md) (a model), with the script `paused_survivor_postpones_notice`.

**Symptom.** One member paused for 8 s, and five of nine crashed 20 ms later. All clients got `no_quorum` after 18 s instead of 10.5 s.

**Cause.** Only a poll that saw the stall required a full rotation. The paused member read its queued datagrams first, and then counted as working.

**Fix.** A gap between two polls of five token timeouts counts as a stall too.

**Cost.** After such a pause, a member serves its leaves up to two rotations later.

**Test.** `ring_loss::paused_survivor_of_a_lost_ring_does_not_postpone_the_notices`, which fails without the fix.
