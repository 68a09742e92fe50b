# 864: a stall of the ring still removed a daemon that had returned in time

**Found by** an independent test of the fix of [700](bug-700-ring-stall-removal.md) (a model), with the script `stall_removes_returned_daemon`.

**Symptom.** Leaves with a backlog returned after 8 s, during a stall in which they lost their upstream. They got `daemon_removed` just after the stall.

**Cause.** A daemon that gets a new upstream `removal_timeout` after its last advance counts as one that repeats the same bytes. That time included the stall, and the daemon's first acknowledgement ended the grace period.

**Fix.** The ring's stalls since the last advance do not count toward that time. Suspending the rule only during the grace period was rejected, because a first advance can take longer.

**Cost.** A daemon that repeats its bytes is removed later by the length of those stalls.

**Test.** `stalled_recovery::new_upstream_after_a_stall_removes_no_returned_daemon_with_a_backlog` fails without the fix. At 10 Gbit/s it did not, so its links have 1 Gbit/s. The script held in 9 of 9 rounds.
