# 1510: a lagging candidate that rejoined its election twice led beside its rival

**Found by** an independent test of the clients (a model), on eb12b56, with the script `rejoined_candidate_two_leaders`.

**Symptom.** A candidate whose events were 0.62 s behind left and joined its election twice. It then had a token for 0.15 s during the rival's term, and that token was the lower one.

**Cause.** A candidacy started at the next own join view, even that of an earlier join. Its claim was then ordered in a later membership, and the next candidacy took that message for its own claim.

**Fix.** In both libraries, an election ignores an own join view while a later join of its group has no answer.
A join that follows a refusal can repeat an accepted one, and then never gets an answer. Such joins do not count, or the connection would never be a candidate again.

**Rejected on paper.** A candidacy could inherit its predecessor's pending message. But a leave discards an undelivered claim, so it could wait for ever.

**Cost.** None.

**Test.** `test_candidate_does_not_claim_after_the_view_of_an_earlier_join` fails in all six variants without the fix. `test_join_without_an_answer_does_not_prevent_a_candidacy` covers the repeated join. The script holds in 3 of 3 runs.
