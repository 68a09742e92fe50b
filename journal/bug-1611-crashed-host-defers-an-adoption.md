# 1611: a crashed retiring host deferred the adoption although an added host was active

**Found by** an independent test of the fixes (a model), with the script `deferral_with_crashed_host`. It was a regression of 0d4ecd7, the fix of [1430](bug-1430-pause-ends-a-deferral.md).

**Symptom.** Two of three hosts were being replaced. One had crashed, and one added host was active. The other retiring host crashed, and the remaining client got `no_quorum`.

**Cause.** Equal counts of tolerated failures were taken to mean that the old list is no worse. With an active added host, the lists depend on different hosts.

**Fix.** A suspended retiring host decides a tie only while no added host is active.

**Cost.** Between the starts of two added hosts, a pause of a retiring one can end the deferral, as before 0d4ecd7. It cannot be distinguished from this crash.

**Test.** `host_changes::crashed_retiring_host_does_not_defer_a_list_with_an_active_added_host` fails without the fix.

**Script runs.** It held once, and so did the scripts of 1412, 1413 and 1430.

**Expected failure.** `pause_of_a_retiring_host_between_the_starts_of_two_added_ones_disconnects_nobody` shows the cost.
