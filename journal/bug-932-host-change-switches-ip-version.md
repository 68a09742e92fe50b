# 932: after a change of one host, a restarted daemon used the other IP version

**Found by** an independent test of the operator's tools (a model), on 246f59e, with the script `host_change_switches_ip_version`.

**Symptom.** The only host without an IPv4 record was retired, or such a host was added. Every daemon that restarted afterwards stayed `searching`.

**Cause, fix and test.** Those of [513](bug-513-ip-version-from-dns.md). An added host that lacks the cluster's version stays unreachable until all daemons have stopped, and the others log its name. The script held in one run of each case.
