# 1113: a searching host accepted a refused decrease together with an added key

**Found by** an independent test of the clients (a model), with the script `searching_host_accepts_decrease_with_key`.

**Symptom.** Only that host accepted the reload, and the cluster then refused it.

**Cause.** The fix of 1063 took any change of keys or names for one that the admission needs.

**Fix.** The exemption now needs an encrypting key that the other file lacks, or a list that keeps no majority of the present one.

**Cost.** None.

**Test.** `reloads::searching_daemon_accepts_a_lower_timeout_only_with_a_change_that_its_admission_needs`, which fails without the fix.
