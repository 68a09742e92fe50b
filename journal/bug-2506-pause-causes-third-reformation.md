# 2506: one pause causes three reformations in a rack without a spare host (open)

**Found by** an independent test of the core (a model), with real daemons.

**Symptom.** With racks of 3, 4 and 5 hosts, each of 6 pauses of a ring member in the smallest rack caused three reformations, against the promised two. Nothing was lost.

**Cause.** The replacement comes from another rack, which leaves 2, 4 and 3 members. That ring still survives any rack, but `improves_complete_ring` evens it out when the paused host returns.

**Proposed fix,** not attempted. Change a complete ring only if it tolerates less than it could, or after the cluster has grown.

**Test.** `tests/open_bugs/bug_2506_pause_causes_third_reformation.py` is an expected failure.
