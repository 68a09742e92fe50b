# 1126: no tool named `previous_hosts` as the obstacle of a cold start

**Found by** an independent test of the operator's tools (a model), with the script `cold_start_names_no_previous_hosts`.

**Symptom.** After a restart of all hosts before the last step of a change, `status` showed every host as answering and `searching`.

**Cause.** Reports and surveys omitted that list.

**Fix.** On a searching daemon, surveys include it, and `status` and `wait` state its majority as a condition.

**Cost.** None.

**Test.** `diagnosis::cold_start_names_previous_hosts_as_its_obstacle`, which fails without the fix.
