# 727: `status` of 1f108d6 failed after a retirement

**Found by** an independent test of the operator's tools (a model), with the script `old_command_fails_after_retirement`.

**Symptom.** After one host of 22 was retired, `status`, `wait`, `hosts` and `reload` of 1f108d6 could not decode any daemon's reply.

**Cause.** The fixes of 106 and 625 added the reasons `retired` and `surplus` for a demotion. The reply lists recent events, and the command decodes them strictly.

**Fix.** Those two demotions are only logged. They are planned, and dozens of them displaced the events of faults.

**Cost.** `status` does not show them.

**Test.** `monitoring::history::tests::recent_events_omit_the_demotions_of_a_host_change`.
