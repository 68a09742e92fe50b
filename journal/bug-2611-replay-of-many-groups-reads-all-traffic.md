# 2611: a replay of over 8,192 groups read all traffic

See [2604](bug-2604-filter-in-every-request.md), which has the cause, the fix and the test.
