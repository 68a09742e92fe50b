# 865: a ring of two kept its dead witness during a long promotion

**Found by** an independent test of the fix of [841](bug-841-restarted-witness.md) (a model), with the script `dead_witness_during_promotion`.

**Symptom.** One of three hosts restarted, and another crashed while the first received a large snapshot. The clients of both running hosts got `no_quorum`.

**Cause.** The leader changed no witness during a transfer, because the reformation ends that transfer.

**Fix.** If the witness has left the cluster and a transfer has lasted 300 ms, the leader changes the witness and starts the transfer again.

**Cost.** Such a promotion takes 300 ms and one reformation more. A crash within those 300 ms still ends the generation.

**Test.** `ring_handover::restarted_host_is_the_witness_during_its_long_transfer` fails without the fix. Three earlier versions, which killed the host instead of stopping it, passed without the fix. The script held in 3 of 3 runs.
