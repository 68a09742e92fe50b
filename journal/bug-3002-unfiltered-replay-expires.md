# 3002: a replay without a filter was slower than the cluster

See [2604](bug-2604-filter-in-every-request.md), which has the cause, the fix and the test.
