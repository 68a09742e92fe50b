# 5002: a catch-up without a reported delay disconnects a reader that takes batches (open)

**Found by** an independent test of the fixes (a model), with real daemons. It is the rest of [4922](bug-4922-batch-reader-evicted-after-pause.md), and 0.3.0 does not have it.

**Symptom.** A sender of 1.5 MB/s flushed each message, and caught up at 4 MB/s after its daemon had paused for 8 s. Readers that took all events every 5 s got `slow_reader`, within their allowed lag.

**Cause.** That sender has no queued message, so its daemon reports no delay, and only about 1 s of the catch-up counts as delayed. `has_stalled_above_limit` then takes a reader between two batches for a stalled one.

**Why it stays.** No fix was built. Excusing the whole catch-up would undo the fix of [2903](bug-2903-stalled-reader-exceeds-receive-limit.md), which bounds a stalled reader's events after a resumption.

**Expected failure.** `unreported_catch_up_evicts_no_reader_that_takes_batches`.
