# 3101: a worker fails with `ReceiveBufferFull` in a replay (open)

It has the cause, the finders and the expected failure of [bug 2600](bug-2600-waiting-call-fills-receive-buffer.md).
