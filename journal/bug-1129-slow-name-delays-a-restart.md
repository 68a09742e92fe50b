# 1129: one slow host name made a restart exceed `removal_timeout`

**Found by** an independent test of the operator's tools (a model), with the script `slow_name_delays_restart`.

**Symptom.** One of three hosts was down, and its lookups timed out. Another's restart took 17 s, and the third host's clients got `no_quorum`.

**Cause.** A start waited 15 s for every name.

**Fix.** It waits 2 s more once it has its own address and those of a majority. That needs the daemon's entry to be known by `name` or by the host name.

**Cost.** A name that takes longer is resolved in the background, from 5 s after the start.

**Test.** `start_with_its_own_address_and_a_majority_omits_a_lookup_that_ends_within_the_grace_period`, which fails without the fix.
