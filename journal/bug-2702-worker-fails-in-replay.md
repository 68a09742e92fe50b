# 2702: a worker fails with `ReceiveBufferFull` in a replay

It has the cause, the finders, the fix and the tests of [bug 2600](bug-2600-waiting-call-fills-receive-buffer.md).
