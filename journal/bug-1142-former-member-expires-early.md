# 1142: with a short `removal_timeout`, a former member gave up before its successor

**Found by** an independent test of the stops (a model), as an untried lead. It was shown in the simulator.

**Symptom.** With `removal_timeout_ms = 200`, the sole member stopped, and its decision was lost for 300 ms. Every client of the cluster was disconnected.

**Cause.** A daemon tolerates an absence of at least 5 × `suspicion_timeout`, but a former member kept the decision and its log only for `removal_timeout`.

**Fix.** It uses the same minimum. So do three waits with the same mistake, which have no test: the two expiries of a former replica's payloads, and a retirement's wait for the copying.

**Cost.** None with the default timeouts.

**Test.** `ring_handover::stopping_member_repeats_the_decision_beyond_a_short_removal_timeout` fails without the fix.
