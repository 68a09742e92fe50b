# 4041: a reload without `access` succeeded after a majority had introduced rules

**Found by** the independent test of the operator's tools (a model).

**Symptom.** The last of five hosts reloaded a file that was cut off before its rules. The reload succeeded, that host allowed everything, and its next start was refused.

**Cause.** A reload was checked only if the daemon already had rules.

**Fix.** A reload needs `access` whenever the generation would refuse a daemon without it.

**Open.** `wait` and `hosts` do not report a host that never reloads, and so still has no rules.

**Test.** `last_host_cannot_reload_without_the_rules_that_the_others_have_introduced` fails without the fix.

**Expected failure.** `wait_fails_on_a_host_that_has_missed_the_introduction_of_rules`.
