# 513: an unresolvable name switches a restarted daemon to the other IP version

**Open.** No fix was built.

**Found by** an independent test of the operator's tools (a model), with the script `unresolvable_name_changes_ip_version`.

**Symptom.** All hosts have IPv4 and IPv6 records, except one with only IPv6, so the cluster uses IPv6. That record is deleted. Any daemon that restarts then binds its IPv4 address, and stays `searching`.

**Cause.** `find_identity` derives the IP version from the names that resolve at that start.

**Options, from reading.** The files and DNS no longer tell the version, so a daemon has to ask its peers. Switching while it searches changes the size of a datagram, which is a setting that the node cannot change. Asking before the start needs sockets of both versions and a new exchange. A datagram that a peer cannot decrypt would get an answer, but also a false report of another key.

**Test.** `config::hosts::tests::unresolved_name_does_not_change_the_ip_version`, which is expected to fail.
