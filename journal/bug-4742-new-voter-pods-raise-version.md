# 4742: the loss of all voter pods during an upgrade raised the version

**Found by** an independent test of the operator's procedures (a model), with processes in place of the pods.

**Symptom.** The voters had the new build, and the non-voters 0.3.0. All voters were replaced, founded a generation at version 9, and refused the non-voters.

**Cause.** A voter's state files end with its pod, so it cannot tell that from a new cluster.

**Fix.** For a release that the chart of 0.3.0 has installed, the chart sets `protocol_version = 8` unless `settings` has that key. The tester's script does not use the chart, and still shows the daemons' behavior.

**Open.** `helm template` cannot tell such a release, so its user must set the key.

**Test.** `check_upgrade_keeps_the_earlier_file_and_version`.
