# 5001: a busy host evicted its prefix subscribers although no message was late

**Found by** an independent test of the fixes (a model), with real daemons. The fix of [3006](bug-3006-flood-to-prefix-subscribers.md) had caused it.

**Symptom.** Near its host's saturation, all 500 subscribers of a prefix got `slow_reader`, at a latency of at most 0.19 s.

**Cause.** The rule counted for how long the daemon's input had not been empty, and not how long an item waited there.

**Fix.** That time counts only while the items wait for 0.2 s, the lag that the upstream's rule needs too.

**Tests.** `backlog_counts_only_while_its_items_are_old` and `age_is_the_wait_of_an_item_and_not_the_duration_of_the_backlog` test the new parts, and so could not run without the fix. The tester's script held in 2 of 2 runs, and those of 3006, 4920 and 4924 still hold.
