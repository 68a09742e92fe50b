# 1028: one slow host name kept another, renumbered host down

**Found by** an independent test of the operator's tools (a model), with the script `slow_name_delays_move`.

**Symptom.** The lookups of one name timed out after 40 s. Another host got a new address, and served again after 77 s instead of 3 s.

**Cause.** The resolver ran one round at a time, and reported it only once its slowest lookup had ended. Every round included the unresolved name.

**Fix.** Rounds overlap and omit the names whose lookup is pending. Each result is reported by itself.

**Cost.** Each round starts one more thread. At most 256 lookups are pending.

**Sequel.** Such a name also delayed each start, which is [1129](bug-1129-slow-name-delays-a-restart.md).

**Test.** `lookup_that_never_ends_delays_no_other_name_and_is_repeated_only_after_its_timeout`. It injects the lookup function, which the earlier resolver did not allow. It fails if a round waits for the pending ones.
