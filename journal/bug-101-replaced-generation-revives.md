# 101: a replaced generation ordered again

**Found by** an independent test of the ring (a model), with the script `replaced_generation_revives`.

**Symptom.** A minority kept its ring while the majority ordered in a new generation. One daemon then restarted and joined the minority, which regained a quorum. Its clients stayed connected, and had missed the newer generation's messages.

**Cause.** The lease showed only that no other generation orders *now*. The simulator's check of P10.1 explicitly allowed generations to order in turns, so no seed failed.

**Fix** (80f9cb0). Another generation needs a majority outside this one at one time. The sequencer therefore counts a new daemon only once half of the hosts, as daemons that already count, have consumed its admission (`sequencer/continuity.rs`). A generation ends at once if the daemons without that proof are a majority. Half was too few: see [842](bug-842-undone-change-revives-generation.md).

**Cost.** A reboot of a majority at once ends the generation, and thereby the other daemons' connections, even if no other generation has existed. So did every restart, until the fix of [740](bug-740-restart-ends-generation.md).

**Tests.** `generation_continuity::replaced_generation_does_not_order_again_after_a_restart`, and for the opposite error `absence_of_a_minority_with_one_restart_disconnects_only_the_restarted_daemon`. The check of P10.1 now rejects turns, and the random schedule with two generations tries to revive the old one. The models cover one generation, so they cannot show this bug.
