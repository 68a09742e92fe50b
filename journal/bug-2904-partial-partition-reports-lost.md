# 2904: a partial partition caused a false `lost`

See [2907](bug-2907-oldest-replay-omits-history.md), which has the cause, the fix and the test.
