# 4700: a lease below the latency kept an election without a leader

**Found by** an independent test of the core (a model), with real daemons.

**Symptom.** With 12 ms between the daemons, one candidate with a lease of 50 ms prevented every term, also of candidates with 1 s.

**Cause.** After a late claim, a candidate waited one lease and claimed as agreed. Those claims were always late, and so frequent that one overtook each safe claim of the others.

**Fix.** The wait doubles with each consecutive claim that arrives after its expiry, up to 2 s or the lease. A term or a new connection resets it. No message changes, and a candidate may always wait longer, so older libraries can share the election.

**Cost and limits.** After two or more late claims, as in an overload, the next claim can take up to 2 s instead of one lease. A candidate with an older library and such a lease still blocks the election. So could many such candidates together, or one while safe messages take over 2 s.

**Test.** `test_candidate_with_a_lease_below_the_latency_backs_off` runs in every library. A first version only waited for the successor, and passed without the fix in three of five runs.
