# 2905: a holder that returned during a round caused a false `lost`

See [2907](bug-2907-oldest-replay-omits-history.md), which has the cause, the fix and the test.
