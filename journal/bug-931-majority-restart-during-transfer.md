# 931: a graceful restart of a majority lost the ring during a long transfer

**Found by** an independent test of the operator's tools (a model), with the script `majority_restart_loses_ring_again`.

**Symptom.** The 9 ring members of 17 hosts restarted together, with 200,000 memberships. They exited during the transfer to their successors, and the other hosts' clients got `no_quorum`.

**Cause.** The fix of [884](bug-884-majority-restart-loses-ring.md) let a member wait for a fixed 2 s after its request.

**Fix.** Those 2 s count from the last progress of a transfer, and for a former member from the reformation.

**Cost.** A stop of a majority lasts as long as that transfer, even if no restart follows. The signal to the last daemon ends the wait.

**Test.** `ring_handover::restart_of_a_majority_waits_for_a_long_transfer` fails without the fix.

**Script runs.** It held in 2 of 2 with the fix, in which the last members exited after 14 and 15 s.
