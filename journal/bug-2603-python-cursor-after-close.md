# 2603: Python's last cursor was wrong after `close`

**Found by** the independent test of resumption (a model). It is [bug 2701](bug-2701-cursor-after-close.md), which has the cause, the fix and the test.
