# 843: a host that had missed a change founded a second cluster during its undo

**Found by** an independent test of the operator's tools (a model), with the script `undo_with_outdated_founder`.

**Symptom.** A host was down while the list grew from 3 to 7. During the undo it returned on the small side of a partition, and founded a cluster with one other host. Both sides ordered, also after the partition.

**Cause.** Only the founder's `previous_hosts` makes a generation need a majority of that list. This founder's file had none, and its `hosts` equalled the target of the undo, so the other host's vote counted.

**Fix.** A founding vote states the digest of the sender's `previous_hosts`, in the probe's optional suffix. Such a vote counts only for a founder with the same list.
A founder without that list thus needs a majority without it, and a change that was adopted has edited the files of a majority.

**Cost.** One byte in each probe, or up to 11 during a change. If the first host by name has already deleted `previous_hosts` and most others have not, a cold start waits about a second for another candidate.

**Tests.** `host_changes::host_that_has_missed_a_change_founds_no_generation_during_the_undo`, which fails P10.1 without the fix, and `cold_start_succeeds_if_only_the_first_host_has_deleted_previous_hosts`.
