# 1523: a replacement that kept the host name ignored its new `name` (partly open)

**Found by** an independent test of the operator's tools (a model), with the script `new_name_is_ignored`. The fix of 631 was incomplete.

**Symptom.** `h02-b` replaced `h02.example.net`, with the same address and the host name `h02`. It ran as the retired non-voter, so one crash of three hosts gave `no_quorum`. Once the old record was deleted, it did not start.

**Cause.** The match of the host name included a retired entry whose address `hosts` lists, and an unresolved retired entry.

**Fix.** The added entry with this machine's address precedes both. A start under a retired name waits [a limited time](bug-1616-added-lookup-delays-a-restart.md) for an unresolved added name.
If half of the hosts or more are renamed at their addresses, the host name still selects the retired entry. The first version had a higher threshold, and caused [1610](bug-1610-majority-rename-ends-the-cluster.md).

**What remains.** If the lookup of the added entry fails or exceeds that time, the retired one is selected. Refusing the start would keep every retiring host down while an added host has no record yet.

**Cost.** A retiring host without `name` that restarts before its replacement takes over its address runs under the new name. Its restart also waits for an added host's slow lookup.

**Tests.** `replacement_with_the_retired_host_name_selects_the_added_entry` and `start_under_a_retired_name_waits_a_limited_time_for_an_added_host` fail without the fix.
`host_name_selects_the_retired_entry_if_every_host_is_renamed` has the exception, and `replacement_whose_name_does_not_resolve_does_not_select_the_retired_entry` is the expected failure.

**Script runs.** Both variants held in 3 of 3, and so did the script of 1520.
