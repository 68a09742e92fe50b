# 1200: a lost DNS query made a start skip the vetoing host

**Found by** an independent test of 4ba9f4c (a model), with the script `slow_lookup_skips_veto`. It was a regression of that commit.

**Symptom.** Retired hosts founded a second cluster.

**Cause.** The fix of 1129 abandoned a lookup before the resolver's first retry.

**Fix.** That fix was undone, so [1129](bug-1129-slow-name-delays-a-restart.md) is open again, which is the cost.

**Test.** That of 1129.
