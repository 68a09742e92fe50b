# 1610: restarts during an accepted rename of a majority ended the cluster

**Found by** an independent test of the fixes (a model), with the script `partial_rename_restart`. It was a regression of ea0bab2, the fix of [1523](bug-1523-host-name-selects-a-retired-name.md).

**Symptom.** Two of three hosts got new names at their addresses, and restarted. The third host's client got `no_quorum`, and no cluster formed.

**Cause.** A start took the new name whenever some mix of old and new names had both majorities. Restarts can skip that mix.

**Fix.** The new name precedes the host name only if a minority of `previous_hosts` is renamed at its addresses. An unresolved retired entry counts as renamed before a daemon passes over its own.

**Limit.** As on eb12b56, such a file prevents a cold start, and hosts that `name` or only their address identifies take the new names. That belongs to the limit of [1323](bug-1323-renamed-hosts.md), although a reload accepts this file. Only the rename of every host has a test.

**Cost.** 1523 remains for such a file.

**Test.** `host_name_selects_the_retired_entry_if_a_majority_is_renamed` fails without the fix.

**Script runs.** The modes `majority` and `rolling` held once each, and so did both variants of 1523.
