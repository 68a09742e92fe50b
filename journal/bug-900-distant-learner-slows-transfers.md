# 900: one distant learner slowed the transfers to the others

It was partly a cost of the fix of [415](bug-415-large-message-on-slow-links.md).

**Found by** an independent test of that fix (a model), with the script `slow_learner_delays_ring_refill`.

**Symptom.** A host with 230 ms of delay restarts, and then a healthy ring member, with 60,000 groups. The second is back on the ring after 11 s, against 4 s before that fix, 13 s on 1f108d6, and 0.3 s without the delay.

**Cause,** from reading. A transfer's whole round trip counts as a queue on the leader's link, so all transfers share 16 KiB in flight, which the distant learner holds.

**Fix.** The token shares the leader's queue. So a transfer's round trip counts as that queue only if the token timeout has grown beyond 200 ms, or in a ring of one. Subtracting the least round trip would miss a queue that the transfer's first batch meets.

That alone did not pass the test, because no further learner starts while the groups are exported to the distant one. The fix of [901](bug-901-distant-learner-blocks-followers.md) ends that transfer after 1 s.

**Limit.** A ring of one still takes a distant learner's delay for its own queue.

**Test.** `ring_handover::distant_learner_does_not_delay_the_transfer_to_another`, which was an expected failure. It delays only the snapshot: with every datagram delayed, the simulated host got no transfer.
On cfd4a48 the script held in 3 of 3 runs with 60,000 groups. The second host was a replica again after 1.2 to 1.3 s.

**Expected failure.** `distant_learner_of_a_ring_of_one_does_not_delay_the_transfer_to_another` shows the limit: about 10 s, against 0.1 s with a ring of two.
