# 1413: each start of a daemon extended the wait for added hosts

**Found by** an independent test of the fixes (a model), with the script `starts_postpone_adoption`. It was a regression of the fix of [1322](bug-1322-adoption-precedes-added-hosts.md).

**Symptom.** While a daemon started every 7 s, the cluster never adopted a list whose added host was not running.

**Cause.** Each incarnation measured its own 10 s, and the sequencer waited for all of them.

**Fix.** The first daemon whose 10 s expire states that in its proposal, which overrides the others. That adds one byte in protocol version 7.

**Test.** `host_changes::restart_does_not_extend_the_wait_for_an_added_host`. With the sources of 10e3af8 reverted, it times out waiting for the adoption.

**Script runs.** It held in 3 of 3.
