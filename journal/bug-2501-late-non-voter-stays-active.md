# 2501: beside non-voters, a third late leaf is never suspended (open)

**Found by** an independent test of the core (a model), with real daemons.

**Symptom.** With 5 voters and 23 non-voters, two late leaves were suspended, and a third stayed active. The median latency of all safe messages was 36 instead of 2 ms for as long as that lasted.

**Cause.** `leaf_verdict.rs` suspends no further leaf for lateness once a quarter of the daemons are suspended. It counts the suspended non-voters, but takes the quarter of `voter_count`. The CPU reports, `round_urgency.rs`, `cpu_meter.rs` and the intake also use the length of `hosts` as the cluster's size, and so does the founder ([4000](bug-4000-non-voters-overload-founder.md)).

**Proposed fix,** not attempted. Take the quarter of all daemons, and keep a second limit among the voters, for the quorum.

**Test.** `tests/open_bugs/bug_2501_late_non_voter_stays_active.py` is an expected failure.
