# 728: `wait` succeeded while retired hosts had the only copies of payloads

**Found by** an independent test of the operator's tools (a model), with the script `wait_ignores_surplus_holders`.

**Symptom.** 20 followers of 30 hosts were retired while a leaf was paused. `wait` returned after 0.1 s, the hosts were switched off, and the leaf's client lost most of 50,000 flushed messages, with a notice.

**Cause.** The fix of 504 assumed that a retired host stays a replica until its payloads are copied. The shorter list lowers the default `replica_count`, which demotes followers at once. So does a demotion as slow or lagging.

**Fix.** The sequencer tells every daemon whether a handover still waits for an unlisted host, whatever its role, and `wait` waits for that.

**Cost.** `wait` lasts as long as the copying.

**Test.** `replicas::handover::status_waits_for_retired_holders_that_are_no_longer_replicas` in the simulator fails without the sequencer's report. It does not run the command, so `cluster_with_a_retired_holder_is_not_ready` was added, which fails without the check in `wait`.
