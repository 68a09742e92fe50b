# 1430: a brief pause of a retiring host ended a deferred adoption

**Found by** an independent test of 10e3af8 (a model), with the script `pause_ends_deferral`. It was a regression of that commit, and a case of 1322.

**Symptom.** One of three hosts was being replaced, and paused for 0.6 s after the reloads. Another crashed before the new host had started, and the remaining client got `no_quorum`.

**Cause.** During the suspension, the old list tolerated no more failures than the new one, and that ended the deferral. The adoption follows at once, and cannot be undone.

**Fix.** If both lists tolerate equally many failures, and no added host is active ([1611](bug-1611-crashed-host-defers-an-adoption.md)), the deferral lasts while a retiring host is suspended. The old list is then no worse, and becomes better at that host's resumption. That includes a pause during the reloads.

**Rejected.** Counting suspended hosts again, or a delay before the deferral ends, would keep a list that tolerates fewer failures, as in [1412](bug-1412-deferral-counts-crashed-hosts.md).

**Limit.** If so many retiring hosts pause that the new list tolerates more failures, it is adopted, because they may have crashed. It then tolerates at least one.

**Cost.** If a host is replaced just after its crash, and `wait` precedes the new host's start, `wait` lasts until the crashed host's removal, and at most 10 s longer than before.

**Tests.** `host_changes::pause_of_a_retiring_host_does_not_end_the_wait_for_an_added_host` fails without the fix, and passes without 10e3af8. `crash_of_the_retiring_hosts_ends_the_wait_for_an_added_host` fails without 10e3af8.

**Script runs.** A rewritten script failed on eb12b56, and held in 3 of 3 runs with the fix. So did its cases for 1412 and 1413.

**Expected failure.** `pause_of_all_retiring_hosts_does_not_end_the_wait_for_an_added_host` shows the limit. A client gets `no_quorum` after two crashes that the old list tolerates.
