# 211: a repeated join was refused at the membership limit

**Found by** independent tests of the limits and of failover (models), on 1f108d6.

**Symptom.** A member got JOIN_REFUSED for a group in which it stayed, and its reconnecting library never rejoined that group.

**Cause.** The origin checked `max_membership_count`, and the daemon its access rules, without asking whether the join was a repetition.

**Fix.** Both ask whether the connection is a member after its unordered joins and leaves, which `submission/pending_changes.rs` tracks.

**Cost.** Two copies of the group's name for each unordered join or leave.

**Tests.** `repeated_join_at_the_membership_limit_has_no_effect` and `repeated_join_after_a_reload_that_denies_it_has_no_effect`.

**Runs.** On cd8798c, each reproducer held in 3 of 3 runs. The tests fail with the fix disabled.
