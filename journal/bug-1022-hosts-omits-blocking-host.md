# 1022: `hosts` could not ask the host that blocked its own retirement

**Found by** an independent test of the operator's tools (a model), with the script `hosts_omits_blocking_host`.

**Symptom.** A retired host refused its reload. On the others its row was `address unknown`, without the refusal.

**Cause.** The requester's file no longer had the address. Ring members supplied only those of non-voters, and the host was still a voter.

**Fix.** They supply the address of each daemon that the cluster's list or any proposed one omits.

**Cost.** Three answers grow by the changed hosts during a change.

**Test.** `host_changes::hosts_asks_the_retired_host_that_has_missed_its_reload`, which fails without the fix.
