# 1412: the wait for added hosts counted crashed ones

**Found by** an independent test of the fixes (a model), with the script `deferral_counts_dead_hosts`. It was a regression of the fix of [1322](bug-1322-adoption-precedes-added-hosts.md).

**Symptom.** Three of seven hosts crash, and the others reload a list of themselves and one new host. The cluster kept the old list, so a further crash disconnected every client.

**Cause.** Suspended hosts counted for the old list, so that a brief suspension would not end the wait.

**Fix.** Only active hosts count for both lists. Their surplus over a majority can be negative, so the suspension of a host of both lists changes nothing. That of a retiring host caused [1430](bug-1430-pause-ends-a-deferral.md).

**Test.** `host_changes::list_without_the_crashed_hosts_is_adopted_at_once`. With the sources of 10e3af8 reverted, it times out waiting for the adoption.

**Script runs.** It held in 3 of 3.
