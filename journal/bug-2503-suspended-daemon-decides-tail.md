# 2503: one suspended daemon's vote took the tail from every active survivor

**Found by** an independent test of the ordering (a model), with the script `2503_suspended_daemon_decides_tail`.

**Symptom.** A leaf was cut off, and 6 s later a majority of the hosts crashed and restarted. The active survivors gave only `no_quorum`, and lacked a safe message that another client had.

**Cause.** The leaf timed out first. The restarted daemons support every cut, so its outdated one was committed for good.

**Fix.** The sequencer confirms each change once every active daemon has it. A cut without a confirmed change cannot come from an active daemon, so the active survivors [replace it](tail-exchange.md) with their merged log. The votes of daemons that know of their suspension give an empty cut, which is replaced likewise.

**Rejected.** A second decision for each vote with a later change. One active daemon can be the only one with the last change, and can vote late. It would then get a longer tail than the other active survivors.

**Tests.** `tails::exchange::active_survivors_replace_the_cut_of_a_suspended_daemon`, and `active_survivors_replace_a_cut_that_was_committed_during_their_partition`.

**Expected failure.** `active_survivors_replace_the_cut_of_a_suspended_daemon_at_version_8` has the same schedule at that version.
