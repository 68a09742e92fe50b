# 1503: a majority's graceful stop was reported as `daemon_failed`

**Found by** an independent test of the core (a model), with the script `majority_stop_reports_failure`.

**Symptom.** Nine of 12 hosts restarted gracefully. The remaining clients saw 2 to 5 of their clients as `suspended`, and then as `daemon_failed`. No message was lost.

**Cause.** The first removals ended the quorum, and the sequencer then dropped every record, also the other daemons' requests for their removal.

**Fix.** Once such removals have begun, and a running daemon can keep the ring, that request needs no quorum. The daemon waits for its removal.

**Rejected.** Giving any drained daemon's removal the cause `daemon_stopped`. It may only be cut off, and an election would then not wait for its leader's lease.

**Wrong guess.** A first test with jitter alone passed without the fix. One request has to be later than the others.

**Cost.** If the request is lost, or follows the end of the lease or a record that the sequencer has dropped, the daemon exits up to 2 s later, and is still reported as failed.

**Test.** `ring_handover::stop_of_a_majority_is_reported_as_graceful` fails without the fix.

**Script runs.** It held in 4 of 4, with 12 and 19 hosts.

**Resolution.** The [one stop procedure](graceful-stop.md) has no request for a removal, so none can be lost or late.
