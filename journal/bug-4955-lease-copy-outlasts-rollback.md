# 4955: the lease's copy outlasted a rollback

**Found by** an independent test of the fixes of foundings and state files (a model), with real daemons. The fix of [110](bug-110-restart-with-lower-timeout.md) had caused it.

**Symptom.** A host rolled back to 0.3.0, and lowered its timeout there. Its next upgrade waited 13 s for the earlier lease, and the other hosts' clients got `no_quorum`.

**Cause.** 0.3.0 updates only the file beside the socket, and the higher of both values applied.

**Fix.** The copy is written last, so it does not count if the file is later.

**Test.** `copy_from_before_a_rollback_is_ignored` fails without the fix.
