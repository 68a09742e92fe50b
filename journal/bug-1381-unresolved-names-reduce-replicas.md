# 1381: unresolved names reduced the default `replica_count`

**Found by** a reading of the code (a model), and shown in the simulator only.

**Symptom.** With one of 20 names unresolved on the sequencer, the cluster had no followers. A sequencer that had started during a DNS fault would likewise demote the followers of a large cluster.

**Cause.** The default counted the distinct addresses in `hosts`, and an unresolved name has none.

**Fix.** Such a name counts as a host of its own.

**Cost.** A cluster of under 20 machines can have followers while names are unresolved.

**Test.** `unresolved_names_do_not_reduce_the_default_replica_count`.
