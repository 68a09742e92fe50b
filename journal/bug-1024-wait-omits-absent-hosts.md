# 1024: `wait` did not name the hosts for which a change waited

**Found by** an independent test of the operator's tools (a model), with the script `wait_omits_missing_hosts`.

**Symptom.** The running hosts were no majority of the new list. `wait` said only that the daemon's `hosts` differed from the cluster's, which suggests a wrong file.

**Cause.** The text named only active daemons with another list.

**Fix.** It also names the absent hosts.

**Cost.** None.

**Test.** `host_changes::wait_names_the_added_hosts_that_have_not_started`, which fails without the fix.
