# 729: no daemon started if each lookup took over 15 s

**Found by** an independent test of the operator's tools (a model), with the script `slow_lookup_never_succeeds`.

**Symptom.** With one silent name server and short names in the fourth search domain, each lookup succeeds after 20 s. Every daemon exited with a timeout. 1f108d6 formed the cluster.

**Cause.** The deadline of the fix of 512 also applied to the daemon's own name, which a start needs, and to the background lookups, which block nothing.

**Fix.** A list has 60 s. The 15 s apply only to a start or reload, and count from the end of the own name's lookup.

**Cost.** A start without DNS can take up to 60 s for each list to fail.

**Test.** `config::addresses::tests::first_lookup_can_outlast_the_grace_period`.
