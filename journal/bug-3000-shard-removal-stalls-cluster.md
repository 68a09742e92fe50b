# 3000, 3011: many shards of one prefix took quadratic time on every replica

**Found by** the independent test of overload (a model).

**Symptom.** The exit of a process that read 65,536 shards of one prefix stopped the ordering for 5 to 7 s (3000). With such a table no daemon could become a replica, so one crash stopped the cluster (3011).

**Cause.** The shards were a sorted vector, and each insertion or removal moved the rest. A learner also indexed all subscriptions of a snapshot in one step, and cloned each.

**Fix.** Above 8 shards they are a hash map. A learner indexes whole connections in steps, of at most about 5,000 subscriptions, and builds each connection's set at once. The format and the digest are unchanged.
After the exit in 3000, the longest wait is 33 ms.

**The snapshot.** From protocol version 9, the export of the groups also has the subscriptions, one connection at a time, and again after each change. The snapshot has only their checksum. A former replica also frees them in steps.

**Still one step each,** and linear in at most 65,536 subscriptions: encoding and decoding them in a snapshot at version 8, and removing those of one daemon. The [benchmark of the limits](limits-benchmark.md) has the times.

**Tests.** `update_of_one_shard_moves_no_other_value`, `decoded_snapshot_is_indexed_in_bounded_steps` and `export_has_changing_subscriptions_in_bounded_steps_from_version_9`.
