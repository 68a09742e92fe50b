# 1520: a replacement with the same first label started under the retired name

**Found by** an independent test of the operator's tools (a model), with the script `domain_change_selects_retired_name`. The fix of [1400](bug-1400-early-start-selects-a-retired-name.md) was incomplete.

**Symptom.** `h02.new.example.net` replaced `h02.example.net` at the same address, and its lookup took 1.5 s. It ran as the retired non-voter, so one crash of three hosts gave `no_quorum`.

**Cause.** The only resolved local entry with the machine's host name was selected, although an unresolved entry had that label too. A failed lookup had the same effect.

**Fix.** A start under a retired name waits for the lookups of the added hosts, for [a limited time](bug-1616-added-lookup-delays-a-restart.md). A failed or slower lookup is the remainder of 1523.

**Failed attempt.** With 63485bb, an unresolved added entry with the host name preceded a retired one. That caused [1612](bug-1612-retiring-host-does-not-start.md), and was undone.

**Wrong guess.** The case in which only the retired entry matches the host name was first left as documented behaviour. It is [1523](bug-1523-host-name-selects-a-retired-name.md).

**Cost.** The restart of a retiring host without `name` waits for an added host's slow lookup.

**Test.** `start_under_a_retired_name_waits_a_limited_time_for_an_added_host` fails without the fix.

**Script runs.** It held in 3 of 3 with 63485bb, and once without it.
