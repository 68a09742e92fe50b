# 920: a stop discarded the backlog of readers whose queues filled the receive budget

**Found by** an independent test of the clients (a model), on 246f59e, with the script `stop_with_many_readers`.

**Symptom.** 150 shared-memory clients each read 150 KB/s, and a burst of 5 MB preceded SIGTERM. 5 to 15 of them got half of the flushed messages, and then `daemon_stopped`.

**Cause.** The daemon took a successful copy to a blocked queue as the only sign of a read. At three quarters of `receive_budget_bytes`, other queues took the pages that a reader had freed, so it got no copy for 10 s.
The fixes of 715 and 821 had adjusted the timeouts, and kept that indirect sign.

**Fix.** The daemon checks the queue's read count every 2 s. An empty queue counts as read, because its client waits for the daemon. This applies to every notice that follows a backlog.

**Cost.** A stop can wait for longer, within the same 60 s.

**Test.** `receiving::stop_waits_for_a_reader_whose_queue_gets_no_further_pages`, which fails without the fix. The script held in 3 of 3 runs.
