# 1200: a lost DNS query made a start skip the vetoing host

**Found by** an independent test of 4ba9f4c (a model), with the script `slow_lookup_skips_veto`. It was a regression of that commit.

**Symptom.** Retired hosts founded a second cluster.

**Cause.** The fix of 1129 abandoned a lookup before the resolver's first retry.

**Fix.** That fix was undone. [1129](bug-1129-slow-name-delays-a-restart.md) now has another, which abandons no lookup.

**Test.** `cold_start_waits_for_a_slow_lookup`. A compile-time assertion bounds `LOOKUP_GRACE_PERIOD`.
