# 1184: concurrent reports failed while a host was down

**Found by** an independent test of the operator's tools (a model), by reading.

**Symptom.** With `suspicion_timeout_ms = 1000`, concurrent `hosts` commands on one daemon exceeded their timeout of 10 s.

**Cause.** Surveys ran one at a time, and each waited 4 s for the host.

**Fix.** A survey begins once the earlier ones have sent their first requests. Up to 16 overlap, and further ones still wait.

**Cost.** A daemon caches 16 responses instead of 4.

**Test.** `diagnosis::concurrent_reports_succeed_while_a_host_is_down`, which fails without the fix.

A later independent test reported it as 1127, with the script `concurrent_reports_time_out`.
