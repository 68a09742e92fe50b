# 1190: a replaced handover test passed without its fix

**Found by** a review of the replaced tests (a model), which disabled the early promotion of [990](bug-990-replicas-without-payloads-end-the-quorum.md).

**Symptom.** `backoff_leaves_no_handover_without_a_holder` still passed. The product was not affected.

**Cause.** Since fa558a1, only the former holders end before the recipient resumes. Another stopping replica had payloads too, and was still running.

**Fix.** The test asserts that a host that does not stop has payloads. It now fails without the early promotion.

**Related gap.** fa558a1 also replaced the cluster stop whose recipient never resumes. `stop_of_a_cluster_waits_for_a_paused_recipient_only_until_its_removal` restores that schedule, with the new bound.
