# 1203: a name in `previous_hosts` stayed unresolved

**Found by** an independent test of 4ba9f4c (a model), with the script `previous_names_stay_unresolved`. It was a regression of that commit.

**Symptom.** The two lists wrote one address differently. After a DNS outage at a cold start no cluster formed, and during one an unchanged file was refused.

**Cause.** The daemon kept one endpoint for each name, and compared a reload only with its first file.

**Fix.** It resolves both endpoints, and accepts a pair that it already has. That costs nothing.

**Test.** `network_changes::cold_start_resolves_previous_hosts_after_a_dns_outage`, which fails without the fix.
