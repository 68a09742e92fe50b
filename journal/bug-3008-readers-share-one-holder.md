# 3008: all readers of one sender shared one holder

See [2610](bug-2610-one-holder-serves-a-sender.md), which has the cause, the fix and the test.
