# 842: a replaced generation ordered again after an undone change of one host

**Found by** an independent test of the operator's tools (a model), with the script `undone_host_change_revives_generation`.

**Symptom.** Four hosts were split in halves. One half restarted with a list that differed by one name, ordered a message, and restarted with the first list. The other half's generation resumed, and its clients had missed that message without a notice.

**Cause.** The fix of [101](bug-101-replaced-generation-revives.md) took half of the hosts as witnesses. The other half of an even list is no majority of that list, but is one of a list with one name fewer, or with one further host.

**Fix.** The witnesses must be a majority. A generation ends at once when half of its hosts have returned without a proof.

**Cost.** With an even list, a reboot of half of the hosts at once ends the generation, as does that of one host of two. A restart does not, because of the fix of [740](bug-740-restart-ends-generation.md).

**Tests.** `generation_continuity::generation_that_was_replaced_under_another_list_does_not_order_again`, which fails P10.1 without the fix.
`restarts_of_one_half_after_the_other_keep_the_generation` keeps its schedule, but now depends on the stored generation. `reboots_of_one_minority_after_the_other_keep_the_generation` covers the witnesses.
