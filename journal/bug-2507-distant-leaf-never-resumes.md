# 2507: a distant leaf stays suspended after it was once late (open)

**Found by** an independent test of the core (a model), with real daemons.

**Symptom.** A leaf at a round trip of 59 ms had a pause, and then a CPU quota for 3 s. It was still suspended 150 s later, while safe messages were sent. At 40 ms it was resumed within 1 s.

**Cause.** A leaf that has failed repeatedly must meet three quarters of the threshold for lateness. That factor also shrinks the allowance for its path, so the result of 49 ms is below its round trip. Its count of failures does not decay while it is suspended.

**Proposed fix,** not attempted. Scale only the part of the threshold that exceeds the leaf's shortest round trip.

**Test.** `tests/open_bugs/bug_2507_distant_leaf_never_resumes.py` is an expected failure.
