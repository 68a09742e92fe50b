# 1326: `groups --cluster` omitted a paused daemon silently

**Found by** an independent test of the operator's tools (a model), with the script `group_report_omits_paused_host`.

**Symptom.** The report was empty, without a diagnostic, although a group got 190 messages/s.

**Cause.** Only the last of the command's surveys reported its errors.

**Fix.** The survey of the rates does too, and each daemon is named once.

**Test.** `group_report_names_a_daemon_that_misses_only_the_survey_of_the_rates`.
