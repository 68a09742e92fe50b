# 1207: `hosts` reported previous machines at the addresses of new ones

**Found by** an independent test of 4ba9f4c (a model), with the script `same_names_after_refusal`. It was a regression of that commit.

**Symptom.** Machines without a daemon were `active`.

**Cause.** The survey of a searching daemon also asked the previous address of a listed name.

**Fix.** It omits that address. That costs nothing.

**Test.** `diagnosis::hosts_does_not_report_a_previous_machine_at_the_address_of_its_replacement`, which fails without the fix.
