# 730: a daemon that had missed two changes refused the current file (open after a key rotation)

**Found by** an independent test of the operator's tools (a model). The original report and its script were lost, so the symptom below was reconstructed from a one-line summary and the code.

**Symptom.** A daemon kept running while it was cut off. The cluster added two hosts and raised `suspicion_timeout_ms`. Afterwards the daemon was refused as `other_settings`, and itself refused every reload of the current file, because that changed several names.

**Cause.** A reload accepts such a list if a daemon with that list has refused this one. Only the reason `other_cluster` counted. The fix of [630](bug-630-returning-host-refuses-file.md) covers only a process that has never seen a quorum.

**Fix.** Every refusal from a daemon with another list counts.

**What remains.** A daemon that has also missed a key rotation cannot decrypt a refusal. It refuses the list, and with it the key. The error now says to restart it, which ends no connection that could be served.
The same held if every other host of its list has been retired and stopped. An independent test of this fix (a model) found that as bug 885, with the script `missed_changes_cases`.

| Option | Result |
| --- | --- |
| Accept any list while the daemon is searching | Not built. A reload on the minority side of a partition could then found a second cluster |
| Put the list's digest into the plain-text quorum mark | Not built. The mark is not authentic, and may only delay a founding |
| Probe the hosts of a refused list, to get their refusal | Built for [885](bug-885-retired-peers-refuse-file.md). It needs a common key too |
| Use the file's keys while its reload is in progress | Built in 08ce2b40, and the test passed. It was undone, because it caused [1414](bug-1414-refused-key-admits-daemon.md) |
| Apply the key although the list is refused | Not built. A refused reload must have no effect ([501](bug-501-refused-reload.md)) |

**Cost.** None.

**Tests.** `host_changes::daemon_that_has_missed_a_change_of_hosts_and_a_higher_timeout_accepts_the_current_file` in the simulator, which fails without the fix. The process test `host_changes::daemon_that_has_missed_a_change_of_hosts_and_of_the_key_accepts_the_current_files` is an expected failure.
