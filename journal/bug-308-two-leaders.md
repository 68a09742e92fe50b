# 308: two candidates led, and neither yielded (partly open)

**Found by** an independent test of earlier leads (a model), on 1f108d6, with the script `mixed_leases_two_leaders`.

**Symptom.** With leases of 3 s and 0.3 s, both candidates had a token for the 10 s observed.

**Cause.** A new candidate waits only its own lease, which was shorter than the leader's renewal interval. A leader ignored its rivals' messages.

**Fix** (e5aaabc). A leader renews at once when a candidate joins. Two messages with one token from a rival end its term.

**Open.** With unequal leases, a leader that does not receive for the shorter lease keeps its token beside the new one until it receives again.
After a pause that its clock omits, a leader's state is the same as without the pause, so no local check can tell. In both cases the later term has the higher token.

**Failed attempt.** In Python, a new candidate waited up to the longest lease for each member of its first view, until that member had sent a lease message or left. Standbys answered each join with a release.
The paused leader then had no rival. But one silent member blocked the election for an hour, which is bug 312: `test_stray_messages_do_not_delay_a_claim` failed. A standby of 1f108d6 is such a member, and so is a hung candidate.

**No library can fix it.** A new candidate receives the same events from a silent leader with a lease of 1 h as from a hung one with 0.3 s. It must wait in the first case, and lead after one lease in the second.

**Not built.** The daemons could remember each election's lease beside its token. That covers only leaders with the new library, and no more elections than their table holds.
It also fails if a majority restarts while the leader's daemon is cut off, since the new cluster then equals one that has never had a leader. A complete fix makes every first election wait 54 minutes, or lowers the longest lease.

**Test.** `test_leader_renews_at_once_for_a_new_candidate_and_yields_to_another_leader` fails in all six library variants without the fix. The script holds in 3 of 3 runs. `test_candidate_with_a_shorter_lease_waits_for_a_paused_leader` and `test_leader_has_no_token_after_a_pause_that_its_clock_omits` are expected to fail.
