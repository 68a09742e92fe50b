# 1129: one slow host name made a restart exceed `removal_timeout`

**Found by** an independent test of the operator's tools (a model), with the script `slow_name_delays_restart`.

**Symptom.** One of three hosts was down, and its lookups timed out. Another's restart took 17 s, and the third host's clients got `no_quorum`.

**Cause.** A start waited 15 s for every name.

**Failed attempt.** With 4ba9f4c, a start waited only 2 s more once it had its own address and those of a majority. An independent test of that fix (a model) found two regressions, so it was undone:

- 1200, with the script `slow_lookup_skips_veto`: after one lost DNS query, retired hosts started without the address of the host that would veto them, and founded a second cluster.
- 1206, with `slow_lookup_is_discarded`: a lookup of 7 s was abandoned and repeated, so a restart took over 10 s.

**Fix.** After 0.5 s, a second load runs beside the first, with 0.5 s for its lookups. The daemon starts with it only if a resolved host answers that it is admitted. No lookup is abandoned, and a cold start waits as before.
Holding back only the founding was rejected without a trial: the IP version and the daemon's own entry also depend on the lookups.

**Cost.** With slow DNS, a start looks up each name twice. A cold start still waits 15 s for a name that times out, but has no clients to lose.

**Limit.** A daemon that only its local address identifies still waits, because of [1400](bug-1400-early-start-selects-a-retired-name.md). `restart_without_a_name_does_not_wait_for_a_slow_lookup` is an expected failure, and passes with `name` in the file.

**Tests.** `start_beside_a_running_cluster_does_not_wait_for_a_slow_lookup` fails without the second load, and `cold_start_waits_for_a_slow_lookup` fails if that load is used unconditionally. All three scripts hold in 3 of 3 runs.
