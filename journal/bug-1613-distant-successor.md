# 1613: a majority's restart lost the ring beside a distant host

**Found by** an independent test of the stops (a model), with the script `distant_successor`.

**Symptom.** Three of four hosts restarted gracefully, and the fourth had a round trip of 50 to 100 ms. The members exited without a successor, and the fourth host's clients got `no_quorum`.

**Cause.** A learner is ready once it reaches a checkpoint within half the token timeout, which includes its round trip. That limit protects the other members from a distant one, but it also applied when no member would remain.

**Fix** (`placement/planner.rs`). If every member leaves, and every transfer is older than 1 s, the limit grows by the shortest round trip to any learner. A near learner thus still keeps the distant ones out.

**Cost.** Such a handover waits for that second, and the distant host stays a member until the failure detector replaces it.

**Test.** `ring_handover::restart_of_a_majority_leaves_the_ring_to_a_distant_leaf`.

**Script runs.** It held in 2 of 2 runs at 60 ms, and in one with a `leaf_only` host at 90 ms.
