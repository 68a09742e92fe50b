# 3007: one origin's messages were replayed at 8 MiB/s

See [2610](bug-2610-one-holder-serves-a-sender.md), which has the cause, the fix and the test.
