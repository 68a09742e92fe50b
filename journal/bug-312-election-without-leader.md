# 312: slow standbys or a stray message kept an election without a leader

**Found by** an independent test of reconnection and elections (a model), on 1f108d6, with the scripts `slow_standbys_block_election` and `stray_message_blocks_election`.

**Symptom.** No successor in 20 s with 16 standbys that read every 0.4 s, or after one line of text to the election's group.

**Cause.** A standby claimed before it read the events that invalidated the claim, and each claim delayed the others by a lease. Any payload of 12 or more bytes counted as a lease message, with a lease of days.

**Fix** (e5aaabc). A candidate reads its events before it claims, and releases a claim that has failed. Lease messages need the exact length, a valid lease and a member as their sender.

**Cost.** A candidate that always has unread events claims a sixth of a lease later.

**Test.** `test_standby_reads_its_events_before_it_claims`, `test_stray_messages_do_not_delay_a_claim` and `test_failed_claims_delay_nobody_after_their_release` fail without the fix. Each script holds in 3 of 3 runs.
