# 2204: the handover of the history delayed a majority's restart

**Found by** seed 100011768 of `campaign --operations`.

**Symptom.** 10 of 19 hosts stopped, and started again after the last exit. The clients of the other 9 got `no_quorum`.

**Cause.** A daemon hands its history over after its removal, for up to `removal_timeout`. The removal of a majority ends the quorum, and the other daemons wait just as long for its return.

**Fix.** A daemon that has had no quorum for a quarter of `removal_timeout` declines further offers, so the handover ends. It knows that time, and a removed daemon does not know whether the quorum remains.

**Rejected on paper.** A handover before the removal would keep all of the history, but would have to repeat for the messages that are ordered meanwhile.

**Cost.** A majority's restart can lose the part of the history that 2.5 s do not copy. A replay of it fails explicitly. The end of the generation would have lost all of it.

**Test.** `handover_of_the_history_leaves_a_majority_time_to_restart`.
