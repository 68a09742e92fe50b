# 4581: the simulator ends a stop's fault before the daemon's exit

**Found by** the simulator's campaign with non-voters, in seed 46200359. It is a false report, and f3dab886 has it too.

**Symptom.** The checker reports P6.4 for the `no_quorum` notices of non-voters.

**Cause.** Two stops signal all four voters, at 1.7 and 3.8 s. The second signal restarts the wait for further ones, and two partitions of voters follow, so the voters exit together at 8.1 s. That ends the generation, and the notices are right.
But a stop's fault record ends when the schedule allows the restart, here at 2.0 and 4.1 s. The checker accepts only a cause within twice `removal_timeout`, which is 2.2 s in this run.

**Fix.** A restart that follows the record's end by more than `removal_timeout` is exported as a stop without a duration, at that restart. A record that lasted until the restart would also have excused the time before it, in every other stop too.

**Test.** `late_exits::late_exit_of_every_voter_explains_the_notices_of_non_voters`.
