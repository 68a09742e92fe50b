# 4220: `cluster` printed `ready` before it ordered

**Found by** an independent test of the manual's programs (a model).

**Symptom.** As a script, with `listen` started 0.2 s before `send`, the README's example missed its message in 6 of 6 runs.

**Cause.** `cluster` waited for active daemons and a complete ring. An admitted daemon counts for quorum only about 0.4 s later, so the join and the send both waited, and either could be ordered first.

**Fix.** It also waits until every daemon's `voter_wait_ms` is 0, as `wait` does.

**Test.** `cluster_is_ready_only_once_every_daemon_counts_for_quorum`, which fails without the fix.
