# 1616: an added host's slow lookup made a retiring host's restart disconnect other clients

**Found by** an independent test of the fixes (a model), with the script `retiring_host_waits_for_lookup`. It was a regression of ea0bab2, the fix of [1523](bug-1523-host-name-selects-a-retired-name.md).

**Symptom.** Two retiring hosts of three restarted while the lookups of an added host timed out. Their starts took 15 s, and the third host's client got `no_quorum`.

**Cause.** A start under a retired name was never early while an added name was unresolved.

**Fix.** It waits for those lookups for half of `removal_timeout`. By default that covers one lost DNS query, and ends before the other daemons give up.

**Cost.** Such a start takes 6.1 s, against 1.2 s on eb12b56. A replacement whose own lookup takes longer starts under the retired name, which is the remainder of 1523.

**Test.** `start_under_a_retired_name_waits_a_limited_time_for_an_added_host` fails with an unlimited wait, and with none.

**Script runs.** It held in 2 of 2, and so did the scripts of 1520, 1523 and 1612.

**Superseded** by the fix of [1523](bug-1523-host-name-selects-a-retired-name.md). Such a start now fails with an error unless the file has `name`, and the timed wait and its test are deleted.
