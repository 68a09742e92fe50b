# 4102: an inventory listed only 32 spans of a shard

See [4101](bug-4101-recent-shard-counts-as-expiring.md), which has the cause, the fix and the test.
