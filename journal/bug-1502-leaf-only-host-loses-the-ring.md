# 1502: a majority's restart ended the generation beside `leaf_only` hosts

**Found by** an independent test of the core (a model), with the script `survivor_variants`.

**Symptom.** Two of three hosts restarted gracefully, and the third was `leaf_only`. The members exited after 4.5 s without a successor, and the third host's client got `no_quorum`.

**Cause.** The fixes of [701](bug-701-restart-of-all-members.md) and [844](bug-844-restart-of-sole-member.md) applied only to the stop of a minority.

**Fix.** Both also apply to a majority's stop that leaves only `leaf_only` hosts. Half of the members leave at a time, and the last one waits for a restarted daemon. After 2 s, a `leaf_only` daemon replaces it.

**First attempt.** It promoted a `leaf_only` daemon at once. That passed, but made such a host a member in every restart of a majority, and in any cluster stop whose last signal it gets 2 s late.
The second waited for half of `removal_timeout`, and `stop_of_a_cluster_waits_for_no_new_holder` took 7.3 s, where 5 are allowed. It also had [1614 and 1615](bug-1614-late-member-gets-no-successor.md).

**Cost.** Without a restart, the last member's stop takes 2 s longer, and a `leaf_only` host then carries the ring.

**Test.** `ring_handover::restart_of_a_majority_keeps_the_generation_beside_leaf_only_hosts` fails without the fix. It also checks that no such host is promoted if the others start at their exits.

**Script runs.** It held in 4 of 4.
