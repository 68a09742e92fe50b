# 2608: a reader above 32 MiB/s never caught up

See [2610](bug-2610-one-holder-serves-a-sender.md), which has the cause, the fix and the test.
