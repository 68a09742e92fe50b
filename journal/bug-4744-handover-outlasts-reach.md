# 4744: redundant copies made a restart outlast the history

**Found by** an independent test of the operator's tools (a model), with real daemons.

**Symptom.** 3 hosts and 2 non-voters carried 90 MB/s, so the history reached back 5 to 6 s. A graceful stop took 8 to 10 s, and the daemon's resuming client got `expired`. After a SIGKILL it missed nothing.

**Cause.** The exiting member copied its whole store to each non-voter, although two other members had it. Only `removal_timeout` limited that, and its clients cannot reconnect before the exit.

**Fix.** Once every segment has a running owner, the handover ends at a quarter of the store's reach, or of `history_ms` if the daemon has evicted nothing. That is the share that the [wait for backlogs](bug-2607-stalled-client-expires-cursors.md) gets.

**Cost.** The older messages of so short a history have one copy fewer until they expire, or until the ring's repair has copied them.

**Test.** `redundant_copies_delay_an_exit_by_less_than_the_reach` fails without the fix.
