# 401: a stop promoted stopping or dead followers

**Found by** an independent test of the ring (a model), with `stop_promotes_stopping_followers`, and by `crashed_followers_are_promoted`.

**Symptom.** SIGTERM to a minority disconnected every client.

**Cause.** The planner's test of eligibility ignored a reported stop, and a follower needs no transfer that would show that it is alive. The new ring had no running majority.

**Fix.** 3b18d39 gives all roles one predicate of eligibility. With 5b3f724, a candidate first answers the leader and reaches the members (`placement/promotion_checks.rs`).

**Cost.** A follower's promotion waits for that check.

**Test.** `ring_handover::stop_of_a_zone_promotes_none_of_its_followers` and `crashed_followers_are_not_promoted`. They were not run against the code without the fix.

**Script runs.** Both held in 3 of 3 on ccc3240.
