# 4921: a slow resend after a restart disconnected fast readers

**Found by** an independent test of the rule for slow readers (a model). No release has it.

**Symptom.** A sender's daemon restarted after 6 s, and the sender caught up at twice its rate. Readers with 1.2 times the group's rate got `slow_reader`.

**Cause.** Nobody reports that delay, and only 1.25 s of the catch-up were excused.

**Fix.** [The allowed lag applies again](allowed-lag-and-excused-bytes.md), besides the excused bytes.

**Test.** `slow_resend_after_a_removal_evicts_no_fast_reader` fails without the fix.
