# 990: in a majority's stop, replicas without payloads ended the quorum of the handover (partly open)

**Found by** an independent test of the fix of [911](bug-911-majority-restart-loses-payloads.md) (a model), with the script `majority_restart_payloads`.

**Symptom.** 20 of 24 hosts stopped while a recipient's daemon was paused. The recipient got a third of 7,000 flushed messages, and then `daemon_removed`.

**Cause.** The sequencer has every stopping daemon wait for the copying if the quorum depends on them. A replica ignored that wait unless it had a needed payload. The earlier tests had too few such replicas to end the quorum.

**Fix.** A replica waits in that case too.

**Cost.** Those replicas exit later. In the simulator, with 20 MB due and links of 40 Mbit/s, the stop took 40 s.

**Still open.** The script failed in its one run with the fix. The daemons now exited after 15 s instead of 2 to 4 s, but the recipient got 3,641 of 7,000 messages, and then `daemon_removed`.
That time suggests a wait of `removal_timeout` without reported progress. The cause was not traced, and no test shows it.

**Limit.** If only `leaf_only` hosts keep running, no daemon can take the copies, and none waits.

**Test.** `replicas::handover::replicas_without_payloads_keep_the_quorum_for_the_handover_of_a_majority`, which fails without the fix.
