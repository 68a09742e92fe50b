# 628: `wait` succeeded before the ring was spread over the racks

**Found by** an independent test of the operator's tools (a model), with the script `wait_accepts_unspread_ring`.

**Symptom.** After a rack had returned, `wait` succeeded with a ring of 5, 4 and 0 members in three racks. Switching off the next rack ended the generation.

**Cause.** `wait` looked only at the ring's size.

**Fix.** The sequencer states whether one domain has half of the ring although a daemon of another could take one of its places, and `wait` waits until that has ended.

**A mistake.** The first version updated this only once a new daemon had acknowledged an item. The daemon counts as active before that, so `wait --daemons` could still pass in between. The simulator test showed it.

**Cost.** `wait` takes as long as those promotions.

**Test.** `host_changes::ring_is_uneven_until_a_returned_failure_domain_has_a_member` in the simulator.
