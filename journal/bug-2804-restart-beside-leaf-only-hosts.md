# 2804: a restart beside `leaf_only` hosts lost the whole history

**Found by** the independent test of the operator's tools (a model).

**Symptom.** Two of three hosts had `leaf_only`. After a restart of the third, its resuming client got `lost`.

**Cause.** A `leaf_only` daemon took over the ring, but declined every offer.

**Fix.** It accepts offers while it is a replica. The test is its role, and not the ring in its stream, which can be older than the survey. If no daemon takes a segment, as with `history_bytes = 0`, the stopping one logs that.

**Tests.** `leaf_only_successor_takes_the_history` and `stop_reports_the_messages_that_no_daemon_takes` fail without the fix.
