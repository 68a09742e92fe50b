# 308: two candidates led, and neither yielded

**Found by** an independent test of earlier leads (a model), on 1f108d6, with the script `mixed_leases_two_leaders`.

**Symptom.** With leases of 3 s and 0.3 s, both candidates had a token for the 10 s observed.

**Cause.** A new candidate waits only its own lease, which was shorter than the leader's renewal interval. A leader ignored its rivals' messages.

**Fix** (e5aaabc). A leader renews at once when a candidate joins. Two messages with one token from a rival end its term.

**Second fix.** That left a leader that does not receive for the shorter lease. The sequencer now keeps the lease of each member's first claim (`sequencer/leases.rs`). Before that claim, it gives the member a lease message from each member with a longer lease.
The claim then fails by the existing rules, so the libraries are unchanged, and equal leases cause no item.

**Cost.** One entry for each candidate that has claimed, and one item type. With unequal leases, a standby's first election can take the longer lease twice.

**Third fix.** That left a leader that was evicted or whose daemon was removed, and one with a library of 1f108d6, whose claims are agreed messages.
The sequencer now keeps a removed member's lease until the ring's leader reports that this much time has passed (`placement/lease_expiry.rs`). It repeats that lease from the connection id 0, which the libraries accept like a member.
The daemon submits each agreed lease message of a client without the capability `claims` as a claim record, which is ordered like a message. Such a client gets no repeated lease, because it need not be a candidate.

**Cost.** One control record, and up to 4,096 entries. After a removal, a new candidate with a shorter lease can wait until twice the longer one has passed. The lease messages of 1f108d6's libraries stay in the log instead of going to holders.

**Fourth fix.** The argument against a fix across generations assumed that the founders remember nothing, which has been false since the fixes of [bug 306](bug-306-falling-fencing-token.md).
The token table now also has the longest lease of up to eight elections. The sequencer sends each change to every daemon, and a generation without a quorum treats the leases that its daemons state as those of removed members.
One bound for all other elections, as for tokens, was rejected on paper: it would delay unrelated elections by up to an hour.

**Cost.** One item for every daemon at each change of those eight, and up to 90 bytes in a request for admission. In a new generation, a candidate with a shorter lease can wait for twice the earlier one, however long the cluster was down.

**Fifth fix.** Both tables dropped a lease when they were full: beyond eight elections in a new generation, and beyond 4,096 removals. Each now replaces the omitted leases with an upper bound that applies to every election, so no number of elections gives two leaders.
The first table has 64 entries instead of eight, so that this bound is rarely needed.

**Cost.** The delay of [bug 1370](bug-1370-lease-of-other-elections.md). With 64 elections, a request for admission and the item for each change have up to 700 bytes of leases.

**Sixth fix.** A generation with a quorum ignored the leases of a daemon that it admitted, even if its founders had stated none. It now inherits them until it knows of a claim or of another daemon's leases. The cost is that of the fourth fix.
Always inheriting them was rejected on paper: each restart of a daemon would revive the leases of candidates that have left. Nor would it be complete, since a term can start before that daemon returns.

**Open.** A candidate with a shorter lease has a library of 1f108d6 itself, or joins a later generation whose founders have all lost or missed the lease.
The leader keeps its token until it receives again.
After a pause that its clock omits, a leader's state is the same as without the pause, so no local check can tell. In these cases the later term has the higher token.

**Failed attempt.** In Python, a new candidate waited up to the longest lease for each member of its first view, until that member had sent a lease message or left. Standbys answered each join with a release.
The paused leader then had no rival. But one silent member blocked the election for an hour, which is bug 312: `test_stray_messages_do_not_delay_a_claim` failed. A standby of 1f108d6 is such a member, and so is a hung candidate.

**No library can fix it alone.** A new candidate receives the same events from a silent leader with a lease of 1 h as from a hung one with 0.3 s. It must wait in the first case, and lead after one lease in the second.

**No complete fix.** If a majority reboots while the leader's daemon is cut off, the new cluster equals one that has never had a leader. So every first election would have to wait 54 minutes, or the longest lease would have to be lower.

**No fix for a candidate of 1f108d6.** Its daemon receives the same bytes from a plain client that sends such a payload. The claim fails only if another lease message precedes it, or if it is late or lost.
So the daemon would have to give a plain client a message that nobody has sent, discard or reorder its send, or block all its later sends for the longer lease.

**Test.** `test_leader_renews_at_once_for_a_new_candidate_and_yields_to_another_leader` fails in all six library variants without the fix. The script holds in 3 of 3 runs.
`test_shorter_lease_waits_for_a_leader_that_does_not_receive` and `test_longer_lease_of_an_earlier_claim_ends_with_its_membership` fail without the second fix.
`test_shorter_lease_waits_for_a_leader_that_has_left_the_views_without_knowing_it`, `test_shorter_lease_waits_for_a_leader_without_the_capability_claims` and `test_lease_of_an_evicted_member_is_repeated_until_it_expires` fail without the third.
`test_shorter_lease_waits_for_a_leader_of_an_earlier_generation` and `test_lease_outlasts_two_generations_with_one_surviving_daemon_unless_its_holder_has_left` fail without the fourth.
`test_lease_outlasts_a_generation_beside_many_elections_with_longer_ones` fails without the fifth, and is an expected failure with a reboot. `full_tables_cover_every_removed_lease_for_two_more_generations` covers both limits, and fails without either upper bound.
`longest_leases_follow_claims_removals_and_expiries` fails if an expiry does not update the table, and `test_lease_of_a_later_daemon_counts_if_every_founder_has_lost_it` without the sixth fix.
`test_candidate_without_the_capability_claims_learns_of_a_longer_lease`, `test_candidate_with_a_shorter_lease_waits_for_a_paused_leader` and `test_leader_has_no_token_after_a_pause_that_its_clock_omits` are expected to fail.

## Final fix

The argument against a complete fix assumed a longest lease of 1 h. [`longest-lease.md`](longest-lease.md) lowers that to a setting, and replaces the fourth to sixth fixes and the third fix's part for 1f108d6.
A leader whose own clock omits a pause is outside the fault model, and keeps its expected failure.

**The proof** was [checked again](vm-generation.md#the-other-proofs).
