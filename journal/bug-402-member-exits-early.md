# 402: a ring member exited before its successor had taken over

**Found by** independent tests of the operator's tools and of the ring (models), with `graceful_stop_loses_generation` and `lost_decision_ends_generation`.

**Symptom.** A stop of a minority ended the generation if the snapshot was large or the decision was lost.

**Cause.** A member exited after 2 s whether or not it was replaced, and nobody repeated the decision afterwards.

**Fix.** 5b3f724: a stopping member waits while a snapshot advances, and until the next ring has rotated (`replica/succession.rs`).

**Cost.** A stop lasts as long as the transfer, and up to `removal_timeout` without progress.

**Test.** `ring_handover::stopping_member*`. They were not run against the code without the fix.

**Script runs.** Both held in 3 of 3 on ccc3240.
