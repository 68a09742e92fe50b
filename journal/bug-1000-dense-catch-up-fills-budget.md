# 1000: a dense group's catch-up evicted readers that kept up

**Found by** an independent test of the core (a model), on b5949a3, with the script `dense_burst_during_pause`. It is a sequel of [203](bug-203-catch-up-evicts-readers.md).

**Symptom.** A daemon with 600 members of one group paused for 2 s, during a burst of 200,000 small messages. 71 to 102 readers got `slow_reader` at `receive_budget_bytes`, for events that the daemon had yet to copy.

**Cause.** The stream stopped at 32 MiB of pending frames, each counted once. Their references, 8 bytes for each recipient, filled the budget first.

**Fix.** The stream also stops when the pending frames and their references take an eighth of the budget.

**Cost.** Such a backlog waits at the upstream instead, so the daemon stays suspended for longer.

**Test.** `references_to_small_pending_frames_hold_back_the_stream_before_they_fill_the_budget` fails with the fix disabled.
With 9 hosts on 2 cores, the script held in 2 of 2 runs, and was broken in one without the fix. With its default of 20 hosts on those cores, the daemon was removed for `removal_timeout` with and without the fix, as in bug 1001.
