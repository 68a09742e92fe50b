# 1150: a suspended daemon that began to wait for a payload counted for quorum at once

**Found by** reading (a model), during the fix of [1102](bug-1102-crash-during-catch-up.md). No run has shown it.

**Symptom.** By reasoning, two generations can order at once. A daemon is suspended, is counted by another generation, is restored from a memory snapshot, and then lacks a payload.

**Cause.** Only a resumption started the wait for other generations' leases. The change to `payload_unavailable` did not, and the later resumption skipped it too.

**Fix.** That change starts the wait if the daemon had ceased to count.

**Cost.** If the quorum depends on such a daemon after an absence of over 1 s, ordering resumes one lease later.

**Test.** The unit test `daemon_waits_for_other_leases_only_if_it_has_ceased_to_count`.
