# 882: a daemon stayed on loopback if the real records were IPv6

**Found by** an independent test of the fix of [634](bug-634-own-name-on-loopback.md) (a model), with the script `loopback_cases`. That test also judged the replaced regression test too narrow.

**Symptom.** The daemon stayed `searching` at 127.0.1.1.

**Cause.** The check considered only records of the present address's IP version.

**Fix.** It selects the version from the records, as a start does. It has no cost.

**Test.** `network_changes::daemon_on_a_loopback_record_exits_once_another_kind_of_address_resolves` now covers IPv6 records and a remaining `127.0.1.1` line, and fails without the fix. The script held in 1 of 1.
