# 1360: the catch-up after a long suspension evicted every reader

**Found by** an independent test of the clients (a model), on 91c0d2c, in one of six runs of the script of [1221](bug-1221-repeated-pauses-evict-reader.md). Six fast readers got `slow_reader` within 0.2 s. That daemon's log was not kept, so the cause of that run is inferred from the equal symptom.

**Reproduction.** A rate limit kept the readers' daemon suspended for 45 s, and then ended. With pauses, 5 of 6 readers were evicted within 20 ms, and without pauses all 6. With 17 s of suspension, none was.

**Cause.** A daemon's suspension exempted its events for only 3 × `removal_timeout`, because a late leaf can stay suspended indefinitely. But the missed events can arrive at any time until the resumption.

**Fix.** The exemption lasts until the resumption or the next admission. The growth rule of [1080](bug-1080-reported-delay-keeps-slow-reader.md), which did not exist when that bound was chosen, disconnects the slow readers.
Renewing the bound at each pause was rejected on paper, because it does not cover the run without pauses.

**Cost.** On a daemon that stays suspended, a slow reader stays above its limit for at least 30 s. `receive_budget_bytes` still applies. [1422](bug-1422-suspended-leaf-keeps-slow-reader.md) has since limited that to a stream with a lag.

**Test.** `catch_up_after_a_long_suspension_evicts_only_slow_readers` fails without the fix. Both variants of the script held in 2 of 2 runs.
