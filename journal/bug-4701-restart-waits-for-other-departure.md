# 4701: a restarted daemon waited for another daemon's departure

**Found by** an independent test of the core (a model), with real daemons. The merged departures of [2261](bug-2261-restart-of-a-zone.md) had caused it.

**Symptom.** Two daemons crashed and restarted. One had had 900,000 memberships, and the other 1,500. The small one rejected its clients for 11.5 s instead of at once.

**Cause.** The merged departure ran in the order of the slots. The shared departure of disconnects varied its first slot, but rarely selected one that directly follows a large one.

**Fix.** In both, the slots take turns after each group.

**Test.** `small_daemon_departs_before_a_large_one_in_a_lower_slot` fails without the fix.
