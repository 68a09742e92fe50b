# 4541: Java's read-ahead dropped messages at an `OutOfMemoryError`

**Found by** an independent test of the libraries (a model), with real daemons.

**Symptom.** A resuming reader with a nearly full heap and a backlog skipped 14,310 messages after a restart of its daemon, without an event for the gap.

**Cause.** Since the fix of [4020](bug-4020-backlog-delays-reconnection.md), a receive reads ahead. It took each event from the session before it allocated the queue's entry. The queue was also an `ArrayDeque`, which appears empty after a failure to grow.

**Fix.** The queue is a linked list, and its next node is allocated before the event is taken.

**Limits.** The read-ahead still needs heap for the decoded backlog, so such a reader can get the error.

**Test.** `HeapLimitTest.queuedEventsRemainAfterOutOfMemoryError` fills a heap with queued events.

## Repeated sends

**Symptom.** Under heap exhaustion, at least five sends were delivered twice in 1 of 19 runs, which did not repeat.

**Cause.** The end of a connection, its start, the record of a resend and the handling of a taken event each change several fields, and allocate. An error in between left a state that repeated or lost sends, or skipped the event. Injected errors show that. Which of them the one run met is unknown.

**Fix.** This was the third such bug, after [2704](bug-2704-java-drops-message-at-heap-limit.md) and the above, so those changes are not reordered one by one. An error within one of them closes the client for good. Every later call throws `ClosedException` with that cause, and the cursor stays at the last received event. A write that fails after its first bytes records those, and the queue of the requests is a linked list.

**Cost.** A program that catches the error and continues must create a new connection from that cursor. An error while it decodes an event or starts a send still leaves the connection usable.

**Tests.** Both of `InterruptedChangeTest` fail without the fix. The write has no test.
