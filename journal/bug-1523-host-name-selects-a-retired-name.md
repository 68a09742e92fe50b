# 1523: a replacement that kept the host name ignored its new `name`

**Found by** an independent test of the operator's tools (a model), with the script `new_name_is_ignored`. The fix of 631 was incomplete.

**Symptom.** `h02-b` replaced `h02.example.net`, with the same address and the host name `h02`. It ran as the retired non-voter, so one crash of three hosts gave `no_quorum`. Once the old record was deleted, it did not start.

**Cause.** The match of the host name included a retired entry whose address `hosts` lists, and an unresolved retired entry.

**First fix.** The added entry with this machine's address precedes both. A start under a retired name waits [a limited time](bug-1616-added-lookup-delays-a-restart.md) for an unresolved added name.
If half of the hosts or more are renamed at their addresses, the host name still selects the retired entry. The first version had a higher threshold, and caused [1610](bug-1610-majority-rename-ends-the-cluster.md).

**What remained.** If the lookup of the added entry failed or exceeded that time, the retired one was selected. The cluster then tolerated one failure less, and nothing reported it.

**Fix.** A retired entry is never inferred while an added one is unresolved or has an address of this machine. The start fails, and names both entries. The timed wait is deleted.

| Option | Result |
| --- | --- |
| Wait longer | Any limit is too short for a failed lookup, and too long for a restart that the quorum needs ([1631](bug-1631-retiring-host-starts-late.md)) |
| Take the name of the previous process from its generation file | A retiring host would restart without DNS. But a machine that is renamed in place has the same file, and would keep the retired name. Not built |
| Refuse the start | Chosen. The supervisor repeats it, so it succeeds once the name resolves |

**Cost.** A retiring host without `name` stays down while an added name is unresolved. That reverses the choices of [1612](bug-1612-retiring-host-does-not-start.md) and [1616](bug-1616-added-lookup-delays-a-restart.md): an explicit error is preferable to a wrong identity.
A retiring host without `name` that restarts before its replacement takes over its address runs under the new name.

**Tests.** `retired_entry_is_not_selected_while_an_added_one_could_match`, which has the former expected failure, `host_name_selects_no_entry_if_a_majority_is_renamed` and `replacement_with_the_retired_host_name_selects_the_added_entry`.
