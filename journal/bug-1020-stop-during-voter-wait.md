# 1020: a stop gave up during the wait for new voters

**Found by** an independent test of the operator's tools (a model), with the script `wait_precedes_new_quorum`. This entry covers the stop, and not `ordercast wait`.

**Symptom.** With `suspicion_timeout_ms = 1000`, a retired host was stopped just after a change of `hosts`. It exited with 1 after 10 s, and most of its accepted sends were lost.

**Cause.** The ring orders nothing for one lease while its quorum depends on added hosts, which took 12 s. The stop took `removal_timeout` without an item for a stall, although it had a quorum and a running daemon would have waited.

**Fix.** While it has a quorum, a stop waits at least two leases for an item or for its removal. Without a quorum it still ends after `removal_timeout`.

**Cost.** None with the default timeouts.

**Test.** `graceful_stop::stop_outlasts_the_wait_for_new_voters` fails without the fix.
