# 4541: Java's read-ahead dropped messages at an `OutOfMemoryError`

**Found by** an independent test of the libraries (a model), with real daemons.

**Symptom.** A resuming reader with a nearly full heap and a backlog skipped 14,310 messages after a restart of its daemon, without an event for the gap.

**Cause.** Since the fix of [4020](bug-4020-backlog-delays-reconnection.md), a receive reads ahead. It took each event from the session before it allocated the queue's entry. The queue was also an `ArrayDeque`, which appears empty after a failure to grow.

**Fix.** The queue is a linked list, and its next node is allocated before the event is taken.

**Limits.** The read-ahead still needs heap for the decoded backlog, so such a reader can get the error. The library's other `ArrayDeque`s remain.

**Test.** `HeapLimitTest.queuedEventsRemainAfterOutOfMemoryError` fills a heap with queued events.

**Open lead.** Under heap exhaustion, at least five sends were delivered twice in 1 of 19 runs, which did not repeat. By reading, an error in `recordLoss`, `recordResend` or `writeBytes` could cause that.
