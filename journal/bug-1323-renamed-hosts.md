# 1323: rewriting host names as addresses ended the cluster (partly open)

**Found by** an independent test of the operator's tools (a model), with the script `rewritten_addresses_end_cluster`.

**Symptom.** Entries without `name` were rewritten, with `previous_hosts` as the refused reload advised. After restarts of the "absent" hosts, no cluster formed.

**Cause.** That renames every host. An address has one daemon, so the two lists could never both have a majority, and nothing checked that.

**Fix.** A reload refuses such a file, and says to keep the names. `check-config` and a start warn, because a stored file must open.

**Limit.** An operator who restarts the daemons with the refused file still ends the cluster. A start that refused the file would also leave every host down.

**Test.** `reload_refuses_new_names_that_leave_no_majority_of_both_lists`. The limit's expected failure is `cluster_identity::cluster_forms_after_restarts_with_new_names_at_the_same_addresses`.
