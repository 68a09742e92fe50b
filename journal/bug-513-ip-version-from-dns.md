# 513: an unresolvable name switched a restarted daemon to the other IP version

**Found by** an independent test of the operator's tools (a model), with the script `unresolvable_name_changes_ip_version`.

**Symptom.** All hosts have IPv4 and IPv6 records, except one with only IPv6, so the cluster uses IPv6. That record is deleted. Any daemon that restarted then bound its IPv4 address, and stayed `searching`.

**Cause.** `find_identity` derived the IP version from the names that resolved at that start. So the same happened after that host got an IPv4 record, or after a host of an IPv4 cluster lost one. On a host without IPv6, such a peer even failed the start.

**Fix.** The files and DNS no longer tell the version, so a daemon that has both asks its peers before it binds its address. It uses the operator's survey, from a temporary port, so the exchange is authenticated and no message is new.
Only a peer that is admitted counts. If none answers, the daemon repeats the question while it searches, and exits with a failure once the other version answers, as for [634](bug-634-own-name-on-loopback.md).
Without a running cluster, an IP address in the file decides, and otherwise the version that more hosts have.

**Rejected.** A switch while the daemon searches would change the size of a datagram, which a node cannot do. A file with the last version would not outlast a reboot, or help a new host.

**Cost.** A cold start on hosts that have both versions takes up to 2 s longer. Hosts whose records differ at a cold start can still select different versions, until one side has a majority.
The first version of the fix had two gaps: [980](bug-980-host-with-one-ip-version.md) and [981](bug-981-survivors-on-other-ip-version.md).

**Tests.** `network_changes::restarted_daemon_keeps_the_ip_version_of_the_running_cluster`, `daemon_that_started_with_the_other_ip_version_during_a_partition_exits` and `config::hosts::tests::peer_that_has_only_the_other_ip_version_prevents_no_start`. Each fails without the fix.
The first replaces the expected failure `unresolved_name_does_not_change_the_ip_version`, which required the answer from the records alone. No fix can give that: its second input is also that of an IPv4 cluster with one unresolved host.

The script held in 3 of 3 runs.
