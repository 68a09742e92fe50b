# 631: a replacement at the retired host's address did not start

**Found by** an independent test of the operator's tools (a model), with the script `replacement_at_same_address_cannot_start`.

**Symptom.** During the documented replacement, the new host failed with "both … have an address of this machine".

**Cause.** The search for the only local entry included the retired entries of `previous_hosts`.

**Fix.** That rule skips a retired entry whose address `hosts` lists. The retired machine still finds itself by its name. [1523](bug-1523-host-name-selects-a-retired-name.md) changed that.

**Cost.** None.

**Test.** `replacement_at_the_address_of_a_retired_host_finds_its_entry`.
