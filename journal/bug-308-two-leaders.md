# 308: two candidates led, and neither yielded (partly open)

**Found by** an independent test of earlier leads (a model), on 1f108d6, with the script `mixed_leases_two_leaders`.

**Symptom.** With leases of 3 s and 0.3 s, both candidates had a token for the 10 s observed.

**Cause.** A new candidate waits only its own lease, which was shorter than the leader's renewal interval. A leader ignored its rivals' messages.

**Fix** (e5aaabc). A leader renews at once when a candidate joins. Two messages with one token from a rival end its term.

**Open.** With unequal leases, a leader that does not receive for the shorter lease keeps its token beside the new one until it receives again. No fix of that was tried.
After a pause that its clock omits, a leader's state is the same as without the pause, so no local check can tell. In both cases the later term has the higher token.

**Test.** `test_leader_renews_at_once_for_a_new_candidate_and_yields_to_another_leader` fails in all six library variants without the fix. The script holds in 3 of 3 runs. `test_candidate_with_a_shorter_lease_waits_for_a_paused_leader` and `test_leader_has_no_token_after_a_pause_that_its_clock_omits` are expected to fail.
