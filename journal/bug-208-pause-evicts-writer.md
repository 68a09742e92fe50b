# 208: after the daemon's own pause, a valid writer got `protocol_violation`

**Found by** an independent test of earlier leads (a model), on 1f108d6.

**Symptom.** With 150 senders of 1 MiB messages, a pause of 6 s ended one connection for "a frame stayed incomplete".

**Cause.** The age of the one frame that may exceed `request_budget_bytes` was a difference of times, which included the pause.

**Fix.** The age is the sum of the heartbeats' intervals, so a pause counts as one.

**Cost.** None. A stalled writer is still evicted after 5 to 6 s.

**Test.** `pause_of_the_daemon_does_not_count_against_an_incomplete_frame`: without the fix, the first iteration after the pause evicted the writer.

**Runs.** On cd8798c, the reproducer held in 3 of 3 runs.
