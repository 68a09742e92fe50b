# 1182: hanging lookups displaced that of the daemon's own name

**Found by** a review of the operator's tools (a model).

**Symptom.** With over 256 names whose lookups hang, a searching daemon did not look up its own name, and so missed its new address. Only a unit test shows it.

**Cause.** The fix of 1028 cut each round to the free capacity in the order of the names, whatever their priority.

**Fix.** 16 of the 256 pending lookups are reserved for urgent names.

**Cost.** None.

**Test.** `urgent_name_is_looked_up_although_more_lookups_hang_than_can_be_pending`, which fails without the fix.
