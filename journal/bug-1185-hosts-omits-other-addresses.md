# 1185: `hosts` did not note a daemon that had missed a new address

**Found by** an independent test of the operator's tools (a model), by reading.

**Symptom.** One daemon had reloaded a changed address of a host, and another had not. The report showed no difference.

**Cause.** The digest of `hosts` covers only the names, which define the quorum.

**Fix.** The report has a second digest, of the addresses as written, and notes `other addresses`. `wait` does not compare them, because files may spell one address differently, and a running daemon learns the addresses in use from the cluster.

**Cost.** `hosts --json` has one more field.

**Test.** `diagnosis::hosts_names_the_daemon_that_has_missed_the_reload_of_an_address`, which fails without the fix.
