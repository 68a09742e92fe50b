# 1500: a majority's restart ended the generation beside a late leaf

**Found by** an independent test of the core (a model), with the script `late_leaf_loses_ring`.

**Symptom.** All ring members restarted gracefully while the remaining host was suspended as lagging. They exited after 12.5 s without a successor, and that host's client got `no_quorum`.

**Cause.** A late daemon resumed at once only without a quorum. The members kept the quorum while they waited for a successor, and only an active daemon is promoted.

**Fix.** While every member leaves in a stop that ends the quorum, a late daemon that can take over resumes unless an active one is eligible. No such daemon is suspended for lateness until a successor is on the ring. Silence still suspends it.

**Wrong guess.** The first test had three further leaves that stopped too. Their removals ended the quorum, so it passed without the fix.

**Cost.** Safe messages wait for that daemon during the handover, and the ring has its speed until the others are back.

**Test.** `ring_handover::restart_of_a_majority_leaves_the_ring_to_a_late_leaf` fails without the fix.

**Script runs.** It held in 2 of 2, and once with 10% loss instead of throttling. In a further run, its set-up caused no suspension.
