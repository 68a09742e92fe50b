# 1132: forwarded records arrived just after the token

**Found by** `record_forwarding::record_waits_about_four_hops_for_a_token_holder`, after the checksum of [116](bug-116-diverged-replica.md) had changed the size of each message.

**Symptom.** A message waited 26.5 ms, and the test allows 26.

**Cause.** A member chose the token holder for which its records would arrive just in time. In the traced run, jitter made them arrive 9 µs after the token, so they waited for a second holder.

**Fix.** The choice has a margin of 1/32 of a hop. With 1/8, the p99 reached the test's limit of 20 ms.

**Test.** The same one, with the same limits.
