# 884: a graceful restart of a majority sometimes lost the ring

**Found by** an independent test of the fix of 740 (a model), with the script `majority_restart_loses_ring`.

**Symptom.** In about one of eight restarts of 4 of 5 hosts, the fifth host's clients got `no_quorum`.

**Cause.** The members left in several reformations. Once one of those had ended the quorum, a stopping member exited at once, and the rest of its ring could not reform.

**Fix.** While any daemon keeps running, a member waits up to 2 s for the next ring, also without a quorum.

**Cost.** A stop of a majority can take up to 2 s longer.

**Test.** `ring_handover::restart_of_a_majority_leaves_the_ring_to_the_running_daemon` fails without the fix. Its first version, with the default jitter, passed with all 32 seeds. The script held in 90 of 90 rounds.
