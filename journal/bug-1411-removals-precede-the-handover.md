# 1411: other daemons' removals ended the quorum before the ring's handover

**Found by** an independent test of the generations (a model), with the script `majority_restart_loses_ring`. 1f108d6 has it too.

**Symptom.** 20 of 21, or 32 of 40 hosts stopped without any fault, and each started 3 s after its exit. The running hosts' clients got `no_quorum`.

**Causes, fixes and tests.** Those of [1421](bug-1421-late-member-loses-the-ring.md) and [1341](bug-1341-no-successor-without-a-quorum.md).

**Script runs.** With both fixes it held in 3 of 3 runs each: with 21 hosts, with 40, and with a member as the running host.

**A further find.** That test's random schedules also gave `no_quorum` when 3 of 5 hosts restarted, and one of the other two crashed or paused meanwhile. That is [1540](bug-1540-crash-during-majority-restart.md).
