# 4721: a second `join_election` kept the old lease

**Found by** an independent test of the clients (a model), with real daemons.

**Symptom.** `join_election` with 5 s and then with 0.3 s succeeded twice. The term still lasted for 5 s.

**Cause.** Every library kept an existing candidacy, and ignored the argument.

**Fix.** Another lease is an invalid argument until `leave_election`. The comparison follows the connection's earlier requests, so a queued leave counts. The same lease still succeeds.

**Test.** `test_second_join_with_another_lease_fails` runs in every library.
