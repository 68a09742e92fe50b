# 1302: a refilled ring of two had no witness during a catch-up

**Found by** an independent test of the core (a model), with the script `ring_of_two_lacks_witness`. The fixes of [407](bug-407-three-hosts-one-crash.md) and [1102](bug-1102-crash-during-catch-up.md) were incomplete.

**Symptom.** One of three hosts was catching up. A second paused for 0.5 s, and became a member again. The crash of the third then gave every client `no_quorum`.

**Cause.** The leader chose the witness among the daemons that count for quorum, or kept the present one. A ring of one has none, and a suspended daemon does not count.

**Fix.** A suspended host is the last choice. A witness has no log, and answers whatever its stream's state is. Safety needs only that an epoch has one fixed witness.

**Cost.** None.

**Test.** `ring_redundancy::refilled_ring_of_two_has_a_suspended_host_as_its_witness` fails without the fix.

**Script runs.** It held in 3 of 3, and once with a restart as the first fault.
