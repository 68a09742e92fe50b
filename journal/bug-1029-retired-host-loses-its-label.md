# 1029: a host lost its failure domain during its retirement

**Found by** an independent test of the operator's tools (a model), with the script `retired_host_loses_its_rack`.

**Symptom.** Twelve hosts in three racks had `ring_size = 5`. One reloaded a list without itself, and was promoted as if it were in a fourth rack. Its rack then had three members, and that rack's failure gave every client `no_quorum`.

**Cause.** The label was in the deleted entry, and a reload applies `failure_domain` at once. The host stays eligible until the cluster adopts the list.

**Fix.** A reload without an entry for the daemon keeps its present label, unless it changes the top-level `failure_domain`. A daemon that is admitted without an entry, while the cluster's list has its name, gets the label of its previous incarnation, and an item tells it so for its `status`. A reload that restores its entry replaces that label, even with an empty one.

**First attempt.** It covered only a reload without a top-level label. That default still replaced the entry's label, and a restart lost it.

**Cost.** The sequencer stores the label with each removal. An admission request has one more byte.

**Limit.** A generation that the host was never in has no label for it.

**Tests.** `host_keeps_its_failure_domain_during_its_retirement`, `retirement_does_not_replace_the_label_of_an_entry_with_the_default` and, in the simulator, `host_that_restarts_during_its_retirement_keeps_its_failure_domain`. Each fails without its fix.
The last checks the ring itself. `status_has_the_failure_domain_of_a_host_that_restarts_during_its_retirement` fails without the item, and `restored_entry_without_a_label_replaces_the_inherited_one` without the rule for a restored entry.

**Expected failure.** `retiring_host_keeps_its_failure_domain_in_a_new_generation` shows the limit.
