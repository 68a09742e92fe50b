# 3011: a large prefix table prevented every promotion

See [3000](bug-3000-shard-removal-stalls-cluster.md), which has the cause, the fix and the test.
