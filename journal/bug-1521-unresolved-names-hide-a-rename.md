# 1521: while names did not resolve, a reload accepted the rewrite that ends the cluster

**Found by** an independent test of the operator's tools (a model), with the script `rewritten_addresses_without_dns`. The fix of [1323](bug-1323-renamed-hosts.md) was incomplete.

**Symptom.** During a DNS outage, five host names were rewritten as addresses, with `previous_hosts`. Every reload succeeded, and restarts with that file ended the cluster.

**Cause.** The check for renamed hosts compares addresses, and ran before the unresolved names got their last known ones.

**Fix.** It runs afterwards. The check cannot cover a name that the daemon has never resolved. Such a file then has the effect of 1323's limit.

**Cost.** None.

**Test.** The process test `network_changes::reload_refuses_names_that_are_rewritten_as_addresses_while_none_resolves` fails without the fix.

**Script runs.** It held in 3 of 3.
