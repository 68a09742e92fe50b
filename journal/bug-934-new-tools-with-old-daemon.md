# 934: the new `wait` and `status` were wrong beside a daemon of 1f108d6

**Found by** an independent test of the operator's tools (a model), on 246f59e, with the script `new_tools_with_old_daemon`. It was a regression of the fix of 509.

**Symptom.** The package restarts nothing, so the new command runs beside old daemons until they stop. `wait` then always failed, and `status` printed "0 active".

**Cause.** The old reply lacks the count of active hosts, and its default of 0 was taken as a count.

**Fix.** The reply states the active non-voters instead. Their default of 0 gives the answer of 1f108d6, so no code depends on the version.

**Not changed.** `groups --cluster` needs a query that old daemons lack. It fails with an error, and the changelog says so.

**Test.** `fixtures::stored_status_counts_its_active_host` decodes a reply of 1f108d6, and `daemon_of_the_previous_release_is_ready` gives it to `wait`. Both fail if the missing field yields 0 active hosts, as it did before the fix.
