# 900: one distant learner slows the transfers to the others

**Open.** It is a cost of the fix of [415](bug-415-large-message-on-slow-links.md). No fix was built.

**Found by** an independent test of that fix (a model), with the script `slow_learner_delays_ring_refill`.

**Symptom.** A host with 230 ms of delay restarts, and then a healthy ring member, with 60,000 groups. The second is back on the ring after 11 s, against 4 s before that fix, 13 s on 1f108d6, and 0.3 s without the delay.

**Cause,** from reading. A transfer's whole round trip counts as a queue on the leader's link, so all transfers share 16 KiB in flight, which the distant learner holds.

**Why the fix stays.** 415 stalled the whole cluster, and this delay exceeds `suspicion_timeout`. Subtracting the least round trip would miss a queue that the transfer's first batch meets.

**Test.** The expected failure `ring_handover::distant_learner_does_not_delay_the_transfer_to_another`, which passes with a delay of 1 ms. It delays only the snapshot: with every datagram delayed, the simulated host got no transfer.
