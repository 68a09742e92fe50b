# 1303: the sole member's stop did not wait for daemons that were catching up

**Found by** an independent test of the core (a model), with the script `sole_member_stops_during_catch_up`. The fix of [1102](bug-1102-crash-during-catch-up.md) had added that state.

**Symptom.** Two of three hosts were catching up, and both counted for quorum. The third, a ring of one, exited 11 s after its SIGTERM. The others' clients got `no_quorum`, and missed flushed messages.

**Cause.** The stop kept the quorum, so it awaited no acknowledgement. A suspended daemon is not promoted, so the replacement made no progress for `removal_timeout`.

**Fix.** While a minority stops and every member is leaving, an eligible suspended daemon that counts for quorum is progress of the replacement. That includes one that waits for a payload.
The failure detector bounds the wait: such a daemon ceases to count when it stalls or is silent.

**Cost.** That stop lasts until one catch-up has ended.

**Test.** `graceful_stop::sole_member_waits_for_the_catch_up_of_a_successor` fails without the fix.

**Script runs.** It held in 3 of 3, and the stop took 41 s.
