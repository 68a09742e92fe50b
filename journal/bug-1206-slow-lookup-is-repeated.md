# 1206: a start abandoned a slow lookup and repeated it

**Found by** an independent test of 4ba9f4c (a model), with the script `slow_lookup_is_discarded`. It was a regression of that commit.

**Symptom.** A restart that the quorum needed exceeded `removal_timeout`.

**Cause.** The fix of 1129 discarded lookups that were pending 2 s after a majority.

**Fix.** That fix was undone. [1129](bug-1129-slow-name-delays-a-restart.md) now has another, which abandons no lookup.

**Test.** `cold_start_waits_for_a_slow_lookup`.
