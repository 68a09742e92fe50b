# 110: a restart with a lower suspicion timeout let both sides order (open after a reboot)

**Found by** reading, and shown by an independent test of the known bugs (a model), with the script `lower_timeout_restart`.

**Symptom.** During a partition the majority restarted with a lower `suspicion_timeout_ms` and without `previous_suspicion_timeout_ms`. Both sides flushed messages.

**Cause.** The old ring's lease derived from the old value, and the new voters' wait from the new one.

**Fix.** A daemon writes the longest lease that its configuration allows to `SOCKET_PATH.lease`, at its start and at a reload (`event_loop/lease_file.rs`). If that exceeds the next process's own lease, the next process neither founds nor joins for that long. It keeps probing, so a refusal is still reported at once. The file has no message or membership state.

**Rejected.** Using the stored value as `previous_suspicion_timeout_ms` would admit a daemon with a wrong file instead of refusing it. A fixed maximum lease would stop rings that need a long timeout.

**What remains.** A process without the file, as after a reboot, has the same inputs as at a first start. Any finite wait is then shorter than the lease of some earlier configuration. The reboot must take less than that lease, which is 13 times the old timeout.
Only a file that outlasts a reboot would differ. That needs a disk, which the daemon promises not to use, and a replacement machine would still lack it.

**Cost.** One small file. A start with a lower timeout waits one old lease, also after a stop of all daemons.

**Tests.** `timeout_changes::majority_that_restarts_with_a_lower_timeout_waits_for_the_inherited_lease`. The same schedule without the stored value violates P10.1, and is the expected failure `majority_that_reboots_with_a_lower_timeout_waits_for_the_longer_lease`. The process test is `identity::daemon_that_restarts_with_a_lower_timeout_waits_for_the_lease_of_its_previous_process`.
