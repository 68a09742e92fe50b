# 412: the ring never refilled under steady joins and leaves

**Found by** an independent test of the payloads (a model), with `export_never_ends`.

**Symptom.** The ring stayed incomplete while the memberships kept changing.

**Cause.** An export encodes each changed group again, at its learner's pace. The groups changed faster than that.

**Fix.** Each pass that does not halve the changed groups doubles the size of a step, and the export then no longer waits for its learners.

**Cost.** Such an export takes longer steps on the leader, and buffers more.

**Test.** `stalled_recovery::ring_refills_while_the_groups_change_faster_than_a_learner_loads_them`, which fails without the fix.

**Script runs.** It held in 1 of 1.
