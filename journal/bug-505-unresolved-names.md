# 505: most names were never resolved again after a DNS outage

**Found by** a design review with a test on real processes (a model), with the script `names_stay_unresolved_after_outage`.

**Symptom.** A daemon that had started without DNS resolved exactly 8 further names, and never the others.

**Cause.** A round of lookups took the first 8 urgent names, and the remaining urgent names were in neither of its two lists. During a refusal by or of every peer, all names are urgent.

**Fix** (3911ad6). The unresolved, the urgent and all names each have a cursor that rotates. A round starts with up to 128 unresolved names, also on an active daemon, which used to need 33 minutes for 400.

**Cost.** While names do not resolve, a daemon makes up to 128 more lookups in each round.

**Test.** `resolver::tests::every_name_is_looked_up_if_all_are_urgent_or_unresolved`. It does not depend on the fix of bug 405, which hides this bug from the script.
