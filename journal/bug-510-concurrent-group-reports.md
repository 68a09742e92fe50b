# 510: concurrent `groups --cluster` commands gave a wrong report

**Found by** an independent test of the operator's tools (a model), with the script `concurrent_group_reports`.

**Symptom.** The first command exited with 0 and an empty report.

**Cause.** Each daemon had one set of counts, which the second command replaced.

**Fix** (3911ad6). A command draws an id, and a daemon keeps up to 8 measurements by id. If a daemon lacks the measurement, the command says so. The command of 1f108d6 sends no id, so two of those still share one measurement.

**Rejected.** Letting the second command extend a running measurement needs no id, but a repeated command would then average over an ever longer time.

**Cost.** Each running measurement counts every message once more.

**Test.** `delivery::traffic::tests::later_measurement_leaves_an_earlier_one_unchanged_up_to_the_limit`.
