# 4950: each further start postponed a founding

**Found by** an independent test of the fixes of foundings and state files (a model), with real daemons. The fix of [2004](bug-2004-stale-generation-file-after-a-move.md) had caused it.

**Symptom.** One host was down, a majority had rebooted, and one further daemon restarted every 5 s. The majority was still searching after 35 s.

**Cause.** The founding waited while any voter had started recently.

**Fix.** It waits only until the voters that are old enough are a majority. The previous generation has lacked its quorum since those started.

**Test.** `restarts_of_a_further_host_do_not_postpone_a_founding` fails without the fix.
