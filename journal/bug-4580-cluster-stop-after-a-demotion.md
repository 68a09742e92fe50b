# 4580: a stop of the cluster waited for the payloads of an earlier term

**Found by** the simulator's campaign with non-voters, in seed 8000046204039. The protocol version does not matter.

**Symptom.** Without a fault, a stop of the cluster took `removal_timeout` longer. The clients had their notices in time, and nothing was lost.

**Cause.** A daemon that becomes a replica again keeps the payloads of its previous term, and cannot tell whether an item still refers to them. So its stop waits for the handover of payloads.
In a stop of the cluster no daemon is eligible as a holder, so that handover ended only by its timeout.

**Fix.** A replica waits for no handover once the generation is complete: every daemon then has its items up to the last barrier.

A follower that was demoted just before or during the stop had the same wait, as a leaf. It has no sequencer to consult, and now waits for no handover in a stop of the cluster. It still serves its payloads until the generation ends, which follows every daemon's last report.

**Tests.** `stop_after_demotion`.
