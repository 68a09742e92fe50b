# 1183: `hosts` reported a running daemon as unreachable if its address had a second name

**Found by** a review of the operator's tools (a model).

**Symptom.** An outdated name resolved to a running daemon's address. That daemon's own row was `unreachable` in every report.

**Cause.** All requests of a survey had one id. The daemon cached its response to the first name, and repeated it for the second.

**Fix.** The id depends on the addressee.

**Cost.** None.

**Test.** `diagnosis::hosts_gets_the_report_of_a_daemon_whose_address_has_a_second_name`, which fails without the fix.
