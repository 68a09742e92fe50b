# 1029: a host lost its failure domain during its retirement (partly open)

**Found by** an independent test of the operator's tools (a model), with the script `retired_host_loses_its_rack`.

**Symptom.** Twelve hosts in three racks had `ring_size = 5`. One reloaded a list without itself, and was promoted as if it were in a fourth rack. Its rack then had three members, and that rack's failure gave every client `no_quorum`.

**Cause.** The label was in the deleted entry, and a reload applies `failure_domain` at once. The host stays eligible until the cluster adopts the list.

**Fix.** A reload that has neither an entry nor a label for the daemon keeps its present label.

**Cost.** None.

**Still open.** A host that restarts before the adoption has no source for its label, unless `previous_hosts` has its entry. No fix was tried.

**Tests.** `host_changes::host_keeps_its_failure_domain_during_its_retirement`, which fails without the fix, and the expected failure `host_that_restarts_during_its_retirement_keeps_its_failure_domain`.
