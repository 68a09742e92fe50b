# 1350: five handover tests passed without their fixes

**Found by** a review (a model), which disabled each fix of [911](bug-911-majority-restart-loses-payloads.md) and [990](bug-990-replicas-without-payloads-end-the-quorum.md) in turn.

**Symptom.** Five of their eight tests in `replicas::handover` still passed. The product was not affected.

**Cause.** Since the fix of [1035](bug-1035-cut-off-daemon-in-cluster-stop.md), a majority also waits until the recipient has acknowledged the stop. That alone delivers every message in these schedules.

**Fix.** The tests keep their schedules and assertions. They also require that every stopping daemon waits for the handover, and that a catch-up counts as its progress.

| Disabled rule | Tests that now fail |
| --- | --- |
| A majority shares the handover | Both `restart_of_a_majority` tests |
| A replica without payloads waits too | `replicas_without_payloads_keep_the_quorum_for_the_handover_of_a_majority` |
| A catch-up counts as progress, or is awaited without a new holder | `stop_of_all_eligible_hosts_waits_for_a_suspended_recipient`, `stop_of_all_active_daemons_waits_for_a_recipient_that_catches_up` |

**Limit.** If only the stopping daemon ignores the shared handover, the first two tests pass. They fail once the rule of 1035 is disabled too. No schedule was found in which only the handover prevents a loss.
