# 1123: a daemon at its descriptor limit moved to its pending address

**Found by** an independent test of the operator's tools (a model), with the script `descriptor_limit_forces_move`.

**Symptom.** Its clients got `daemon_removed`, although its present address remained.

**Cause.** Any error of a test bind counted as the loss of the address.

**Fix.** Only `EADDRNOTAVAIL` does.

**Cost.** None.

**Test.** `reloads::daemon_without_a_free_descriptor_does_not_move`, which fails without the fix.
