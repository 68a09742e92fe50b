# 211, in the libraries: a refused repeat of a join dropped the group from the rejoin set

**Found by** an independent test of reconnection and elections (a model), on 1f108d6, with the script `refused_repeat_drops_group`.

**Symptom.** The connection stayed a member, but the next one did not join the group.

**Cause.** The libraries took any `JoinRefused` for the end of the membership.

**Fix** (e5aaabc). They send no join for a current group, and ignore a refusal that a later join has superseded. See also bug 710.

**Test.** `test_refusal_of_an_earlier_join_keeps_the_group` fails without the fix. `test_repeated_join_at_the_membership_limit_keeps_the_group` also passes with the daemon's fix alone. The script holds in 3 of 3 runs.
