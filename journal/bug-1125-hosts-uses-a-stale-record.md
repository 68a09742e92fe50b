# 1125: `hosts` reported an active daemon with an outdated DNS record as unreachable

**Found by** an independent test of the operator's tools (a model), with the script `hosts_uses_stale_record`.

**Symptom.** That lasted 100 s with 21 hosts, after a record had been cached for 3 s.

**Cause.** A survey used only the configured address. The fixes of 632, 1021 and 1022 had each corrected one way in which that differs from the address in use.

**Fix.** A survey asks each daemon at its configured address and at the one that the cluster uses.

**Cost.** Three ring members each send the addresses of all daemons. The column `ADDRESS` still shows the configured one.

**Test.** `diagnosis::hosts_reaches_an_active_daemon_whose_configured_address_is_outdated`, which fails without the fix.
