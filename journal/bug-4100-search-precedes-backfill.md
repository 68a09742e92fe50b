# 4100: a search for the oldest position did not wait for a backfill

See [2907](bug-2907-oldest-replay-omits-history.md), which has the cause, the fix and the test.
