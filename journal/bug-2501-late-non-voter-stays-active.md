# 2501: beside non-voters, a third late leaf is never suspended

**Found by** an independent test of the core (a model), with real daemons.

**Symptom.** With 5 voters and 23 non-voters, two late leaves were suspended, and a third stayed active. The median latency of all safe messages was 36 instead of 2 ms for as long as that lasted.

**Cause.** `leaf_verdict.rs` suspends no further leaf for lateness once a quarter of the daemons are suspended. It counts the suspended non-voters, but takes the quarter of `voter_count`. The CPU reports, `round_urgency.rs`, `cpu_meter.rs` and the intake also use the length of `hosts` as the cluster's size, and so does the founder ([4000](bug-4000-non-voters-overload-founder.md)).

**Fix.** The quarter is of all daemons, and for a voter also of the listed ones, which protects the quorum. The CPU reports count all daemons too. Without them, the layout of the Helm chart had no host scores at all.
`round_urgency.rs` and the intake are unchanged: they only select an interval, and no harm was measured.

**Tests.** `late_non_voters_are_suspended_up_to_a_quarter_of_all_daemons` and `fastest_non_voters_become_the_followers` fail without the fix.
