# 110: a restart with a lower suspicion timeout let both sides order (open on hosts without a persistent directory)

**Found by** reading, and shown by an independent test of the known bugs (a model), with the script `lower_timeout_restart`.

**Symptom.** During a partition the majority restarted with a lower `suspicion_timeout_ms` and without `previous_suspicion_timeout_ms`. Both sides flushed messages.

**Cause.** The old ring's lease derived from the old value, and the new voters' wait from the new one.

**Fix.** A daemon writes the longest lease that its configuration allows to `SOCKET_PATH.lease`, at its start and at a reload (`event_loop/lease_file.rs`). If that exceeds the next process's own lease, the next process neither founds nor joins for that long. It keeps probing, so a refusal is still reported at once. The file has no message or membership state.

**Rejected.** Using the stored value as `previous_suspicion_timeout_ms` would admit a daemon with a wrong file instead of refusing it. A fixed maximum lease would stop rings that need a long timeout.

**Cost.** One small file. A start with a lower timeout waits one old lease, also after a stop of all daemons.

**Tests.** `timeout_changes::majority_that_restarts_with_a_lower_timeout_waits_for_the_inherited_lease`. The same schedule without the stored value violates P10.1, and is the expected failure `majority_that_reboots_with_a_lower_timeout_waits_for_the_longer_lease`. The process test is `identity::daemon_that_restarts_with_a_lower_timeout_waits_for_the_lease_of_its_previous_process`.

## After a reboot

**The proof, checked.** A process without the file has the same inputs as at a first start, so any finite wait is shorter than the lease of some earlier configuration. That holds.
Its conclusion did not: it excluded a disk, but the daemon promises only that no message or membership is on one, and it already has a state directory. It also overlooked that the uptime is an input.

| Option | Result |
| --- | --- |
| Without the file, wait for the longest lease of any valid configuration while a host is absent | Not built. Every first start with one host down would wait, for an hour with `max_lease_ms` and longer with `suspicion_timeout_ms`. A majority must serve within twice `removal_timeout` |
| The same, less the uptime | Not built. It has that wait after each power loss of all hosts |
| **A copy on a disk, for a value above the default. Within 7 s of the boot, assume the default** | The wait covers the longest lease that this host has granted, and no first start or default configuration waits |

**Fix** (`event_loop/limit_file.rs`). The copy is in `ORDERCAST_STATE_DIRECTORY`, or else in `/var/tmp`, and is synchronized before the daemon proposes the value. The socket's path selects it, because a key can be rotated and tests reuse names.

**Cost.** A start or a reload that raises a value above its default waits for two `fsync` calls. A discarded cluster with such a value leaves a file for each daemon in `/var/tmp`.

**What remains.** The daemons of a majority have lost the copy too, as on replacement machines or in containers without a persistent directory, or have another socket path or a build of 0.3.0 before the reboot. The proof applies to them, and the simulator's expected failure now stands for that case.

**Test.** `identity::daemon_that_reboots_with_a_lower_timeout_waits_for_the_lease_of_its_previous_process`, and the tests in `limit_file.rs`.
