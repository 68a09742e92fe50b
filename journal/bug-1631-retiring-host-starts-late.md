# 1631: a retiring host's slower start shortens the tolerated downtime

**Found by** an independent test of the fix of [1616](bug-1616-added-lookup-delays-a-restart.md) (a model), with the script `retiring_host_returns_late`. 1f108d6 has it too, and eb12b56 does not.

**Symptom.** Two retiring hosts of three were down for 5 s, while the lookups of an added host timed out. The third host's client was disconnected. A downtime of 3 s held.

**Cause.** Their starts wait for those lookups for half of `removal_timeout`, however long the downtime was.

**Why it stays.** No fix was tried. Without that wait, a replacement with a slow lookup takes the retired name (1520), which needs no restart of a majority.

**Test.** None. `start_under_a_retired_name_waits_a_limited_time_for_an_added_host` requires that wait.

**Superseded** by the fix of [1523](bug-1523-host-name-selects-a-retired-name.md). Such a start now fails with an error unless the file has `name`, and the timed wait and its test are deleted.
