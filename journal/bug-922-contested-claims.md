# 922: contested claims kept an election without a leader

**Found by** an independent test of the client libraries (a model), on 246f59e, with the scripts `election_as_lock` and `contested_claims_livelock`. It was a regression of the fixes of [306](bug-306-falling-fencing-token.md) and [312](bug-312-election-without-leader.md).

**Symptom.** With one leaf 20 or 50 ms away, a leader left while two other claims were on their way. Nobody was elected for 2 to 23 s.

**Cause.** A claim is safe, and a release is agreed. So a candidate claimed again before its rival's claim had arrived, and each failed claim invalidated the rival's next one.

**Fix.** A rival's claim no longer counts if its release precedes the candidate's own claim. A candidate claims only after it has received a release for each claim, so the next claim in the order succeeds.

**Rejected.** A random delay would make the cycle only less likely. A rival's `leave` must not validate a claim, and nor must a release after two messages: that rival can have had a term with a higher token.

**Cost.** None.

**Test.** `exit_of_a_leader_during_the_claims_of_two_rivals_gives_a_successor_within_one_lease` and `release_validates_a_claim_only_if_the_rival_has_sent_one_message` fail without the fix. Python has the second too. The random schedules now also run with slow claims.
