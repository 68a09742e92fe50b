# 1410: a reader's short backlog lost the ring in a majority's restart

**Found by** an independent test of the generations (a model), with the script `one_backlog_loses_ring`.

It is [1420](bug-1420-backlog-loses-the-ring.md), which has the cause, the fix and the test. The script held in 3 of 3 runs with that fix.
