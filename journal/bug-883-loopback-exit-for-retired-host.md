# 883: a daemon on loopback exited for a name in `previous_hosts`

**Found by** an independent test of the fix of [634](bug-634-own-name-on-loopback.md) (a model), with the script `loopback_cases`.

**Symptom.** A searching daemon exited, and its next start selected the same address.

**Cause.** That fix checked both lists, and a start checks only `hosts`.

**Fix.** It checks only `hosts`. It has no cost.

**Test.** `network_changes::daemon_on_a_loopback_record_ignores_the_address_of_a_retired_host` fails without the fix. The script held in 1 of 1.
