# 822: a claim ended its connection's terms in other elections

**Found by** an independent test of the clients (a model), on cce5d4e, with the script `safe_claim_ends_other_terms`. The safe claims for bug 306 caused it, so no release has it.

**Symptom.** Three candidates shared 30 elections, and two leaves without clients had a delay of 230 ms. Over 400 terms ended in 15 s, and the elections had a leader for 5% to 50% of the time.

**Cause.** A connection's requests wait behind its safe message. So a claim held back the renewals in other elections and the application's messages, and each lost term caused more claims.

**Fix.** The daemon submits a claim as a record of its own type. The sequencer confirms it at once, orders the later requests, and delivers it when every active daemon has its token.
A leave of its group discards it, because a candidate that joins again would take it for its new claim. It is not delivered after a disconnect. The libraries are unchanged.

**Rejected.** Using the reserved tokens of bug 714 for every later claim would end the feedback, but each connection's first claim would still end its other terms.

**Cost.** One more record type and item type in version 7, and one item for each claim. With a daemon of 1f108d6, the new libraries' claims still delay later requests, so upgrade the daemons first.

**Test.** `test_claim_delays_no_later_request_and_ends_with_the_membership`. Three of its four cases fail without the fix.
