# 632: `hosts` reported a moved host as unreachable

**Found by** an independent test of the operator's tools (a model), with the script `hosts_reports_moved_host_unreachable`.

**Symptom.** After a host had restarted at a new DNS address, the cluster-wide reports omitted it until its name's next lookup: up to 33 minutes with 400 hosts.

**Cause.** Surveys use the resolved addresses, and an active daemon resolves one name every 5 s.

**Fix.** A host that was removed and is admitted again is looked up in the next round, so within 5 s.

**Rejected.** The ring members could return every admitted address in their answers. Those answers would grow to many datagrams, and the loss of one loses the whole answer.

**Cost.** One lookup on every daemon for each restart of a host.

**Test.** `network_changes::host_that_returns_at_another_address_is_looked_up_again`.
