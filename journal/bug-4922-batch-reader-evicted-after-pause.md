# 4922: a pause disconnected a reader that takes batches

**Found by** an independent test of the rule for slow readers (a model). No release has it.

**Symptom.** A reader took all events every 7 s. It got `slow_reader` after its sender's daemon had paused for 8 s.

**Cause.** A reader had only 5 s for its first read after a burst, whatever the delay. That was recorded as a cost, but it loses messages.

**Fix.** [The allowed lag applies again](allowed-lag-and-excused-bytes.md), besides the excused bytes.

**Test.** `reader_that_takes_batches_has_the_whole_delay_for_its_first_read` fails without the fix.
