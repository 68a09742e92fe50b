# 5005: one crashed leaf fails the replays from the oldest position

**Found by** an independent test of the latest fixes (a model), with real daemons. The first fix of [4900](bug-4900-one-eviction-hides-a-paused-holder.md) caused it, at both protocol versions. No release has it.

**Symptom.** The cluster had followers, and steady traffic kept their stores full. One leaf without messages crashed, or paused for 3 s. Every replay from the oldest position waited for it, and then got `expired` and no message. 0.3.0 replayed 800 messages in 0.1 s.

**Cause.** With followers, no eviction [proved an expiry](history-expiry.md), so the replay waited for any silent daemon. Its first result was evicted meanwhile.
No test failed, because that of 4900 required this `expired`, and the simulator's [rule for gaps](changed-fault-tests.md#changes-after-b9697a47) accepted it.

**Fix.** That fix was undone, so 4900 is open again.

**Test.** `crashed_daemon_does_not_fail_a_replay_of_full_stores`, and `replay_of_full_stores_from_the_oldest_position_survives_the_crash_of_a_leaf`, which got `expired` before the fix.
