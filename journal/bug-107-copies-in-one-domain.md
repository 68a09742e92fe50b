# 107: a minority failure domain had every copy of a payload

**Found by** an independent test of the data path (a model), with the script `stale_minority_domain`, and by one of the known limits with `replacement_in_one_domain`.

**Symptom.** The crash of a zone with 23 of 48 daemons removed 5 to 9 healthy daemons of another zone as `payload_lost`.

**Cause.** The minority domains were computed only at a change of the replicas, and not at a leaf's admission. Replacements ignored the domains.

**Fix** (8efb1d9). The sequencer computes them at each change of the daemons or of `hosts`. Backups and replacements use one rule.

**Cost.** A ring member takes a copy if no follower outside the domain can.

**Test.** `minority_domain_that_started_first_lacks_a_copy` and `replacement_leaves_a_copy_outside_a_minority_domain` in the simulator, and the mutation `one-holder-domain`.
Both scripts held in 3 of 3 runs on bf408e7 and again on b316056. The second was changed to kill the sender's daemon too, whose copy would hide the bug.
