# 2601, 2800: a rolling restart lost a history above 300 MiB

**Found by** the independent tests of resumption and of the operator's tools (models).

**Symptom.** Three hosts with 418 MiB restarted in turn. A cursor of 26 s then got `lost`, and no log had a warning.

**Cause.** A stop copied the latest segments first, at 32 MiB/s for 10 s. The last host spent that time on second copies, and exited with the only copy of the rest.

**Fix.** [The handover](history-handover.md) copies segments without a running owner first, at 128 MiB/s, and for up to twice `removal_timeout`. It logs what it abandons.
It also gave up after two silent targets in a row. A last copy is now offered to every target.

**Cost.** A stop on a slow link can take 10 s longer.

**Tests.** `rolling_restart_keeps_a_history_that_one_stop_cannot_copy`, `stop_reports_the_messages_that_it_cannot_copy_in_time` and `stop_tries_every_target_for_its_last_copy` fail without the fix.
The first one passed on the old code at first, because one link rule for all three hosts limited no link between them.
