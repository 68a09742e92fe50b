# 1063: a searching host accepted a decrease that the cluster refused

**Found by** an independent test of the fix of [1023](bug-1023-missed-decrease-refuses-file.md) (a model), with the script `searching_host_accepts_decrease`.

**Symptom.** A host restarted while it was cut off, and every host reloaded a lower timeout without `previous_suspicion_timeout_ms`. Only that one accepted it, and the cluster then refused it.

**Cause.** It was a regression of that fix, which also exempted a reload that an admission could have checked.

**Fix.** That of [1062](bug-1062-paused-host-refuses-file.md).

**Cost.** None.

**Test.** `reloads::searching_daemon_accepts_a_lower_timeout_only_with_a_change_that_its_admission_needs`, whose first reload succeeds without the condition on keys and names.
