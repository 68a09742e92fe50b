# 629: `wait` succeeded on a host that had missed the reload of a timeout

**Found by** an independent test of the operator's tools (a model), with the script `wait_ignores_other_timeouts`.

**Symptom.** `wait` exited with 0 on the very host that blocked a decrease. The procedure's next step deletes `previous_suspicion_timeout_ms`, which is unsafe then.

**Cause.** A daemon compared only its own proposal with the cluster's values.

**Fix.** The sequencer states whether any active daemon proposes other timeouts. `wait` and `status` report that.

**Failed attempt.** Counting a higher `protocol_version` of another daemon too made `wait` fail after a rollback, and the test of a rolling upgrade timed out. No step depends on that version for its safety, so `wait` still compares only its own.

**Cost.** One daemon with other timeouts now makes `wait` fail on every host, as the manual said.

**Test.** `reloads::wait_fails_on_a_host_that_has_missed_the_reload_of_a_timeout`.
