# 714: slow leaves kept an election without a leader

**Found by** an independent test of the clients (a model), on bf408e7, with the script `safe_claim_never_elects`. e5aaabc caused it, so no release has it.

**Symptom.** No leader in 20 s while two leaves had a delay of over 0.9 leases.

**Cause.** For bug 306, claims had become safe. Each waited for the slowest active daemon, and arrived after its own expiry.

**Fix.** A safe claim reserves 64 tokens, because the daemons raise the next one by that many. After a late claim, the candidate claims as agreed, with a reserved token.
A later test found two terms that ended at once, probably because their claims had arrived just before the expiry. A claim that leaves less than one renewal interval therefore counts as late too.

**Rejected.** With only agreed claims, a term could start before a majority has its token.

**Cost.** While a daemon is that slow, a failover takes one safe delivery and one lease longer.

**Test.** `late_safe_claim_is_repeated_as_agreed_with_a_reserved_token`, in both libraries. The Rust test fails without the fix. `safe_claim_that_leaves_no_time_for_a_renewal_is_repeated_as_agreed` fails in both without the second change.
