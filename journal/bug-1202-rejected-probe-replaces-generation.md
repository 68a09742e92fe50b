# 1202: a firewall's `reject` rule brought bug 935 back

**Found by** an independent test of 73c0082 (a model), with the script `rejected_probe_replaces_generation`. It was a regression of that commit, the fix of 1082.

**Symptom.** Two of three hosts restarted gracefully while a `reject` rule cut the third off for 2 s. They founded a new generation, and its client got `no_quorum`.

**Cause.** They took an ICMP "port unreachable" for the exit of a daemon. It is also the default reply of such a rule.

**Fix.** The commit is reverted. No probe can tell the two apart, and 1082 disconnects no client of a running daemon.

**Test.** The process test `network_changes::restarted_majority_waits_for_a_host_behind_a_reject_rule`, which needs nftables. It fails on 91c0d2c.
