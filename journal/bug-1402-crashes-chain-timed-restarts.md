# 1402: crashed daemons turned a timed rolling restart into a majority's stop

**Found by** an independent test of the fix of [1204](bug-1204-cut-off-hosts-split-a-cluster-stop.md) (a model), with the script `staggered_restart_stops_cluster`. It was a regression of that fix.

**Symptom.** Ten non-voters crashed, and eight of nine hosts then got SIGTERM 1 s apart. None left until all eight were stopping, which ended the quorum.

**Cause.** Each further stop restarted the whole wait of 1.3 s, although each suspended daemon can have only one signal.

**Fix.** If the signals are under 100 ms apart, at least one daemon per 100 ms has reported its stop or is unreachable.
A daemon therefore deducts from that allowance the time by which the reports since its own have fallen behind this rate.

**Rejected.** Deducting the excess of each gap would take a late stream for used signals. The sum is unaffected, because the reports that arrive together all count.

**Cost.** None.

**Test.** `graceful_stop::crashed_daemons_extend_the_wait_for_further_signals_only_once` fails without the fix.

**Script runs.** It held in 3 of 3, and each stop took 1.4 to 1.5 s.
