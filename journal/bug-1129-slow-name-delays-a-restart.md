# 1129: one slow host name made a restart exceed `removal_timeout` (open)

**Found by** an independent test of the operator's tools (a model), with the script `slow_name_delays_restart`.

**Symptom.** One of three hosts was down, and its lookups timed out. Another's restart took 17 s, and the third host's clients got `no_quorum`.

**Cause.** A start waited 15 s for every name.

**Failed attempt.** With 4ba9f4c, a start waited only 2 s more once it had its own address and those of a majority. An independent test of that fix (a model) found two regressions, so it was undone:

- 1200, with the script `slow_lookup_skips_veto`: after one lost DNS query, retired hosts started without the address of the host that would veto them, and founded a second cluster.
- 1206, with `slow_lookup_is_discarded`: a lookup of 7 s was abandoned and repeated, so a restart took over 10 s.

**Left to try.** Let the lookups continue after the start, and found nothing while one is pending.

**Test.** `start_does_not_wait_for_a_lookup_that_exceeds_the_removal_timeout` is an expected failure. It also fails CI if a start abandons such a lookup again.
