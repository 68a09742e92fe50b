# 4580: a stop of the cluster waited for the payloads of an earlier term

**Found by** the simulator's campaign with non-voters, in seed 8000046204039. The protocol version does not matter.

**Symptom.** Without a fault, a stop of the cluster took `removal_timeout` longer. The clients had their notices in time, and nothing was lost.

**Cause.** A daemon that becomes a replica again keeps the payloads of its previous term, and cannot tell whether an item still refers to them. So its stop waits for the handover of payloads.
In a stop of the cluster no daemon is eligible as a holder, so that handover ended only by its timeout.

**Fix.** A replica waits for no handover once the generation is complete: every daemon then has its items up to the last barrier.

**Not changed.** By reading, a follower that is demoted just before the stop, and is a leaf with an unfinished handover, has the same wait. It has no sequencer to consult.

**Test.** `stop_after_demotion::cluster_stop_does_not_wait_for_the_payloads_of_an_earlier_term`.
