# 713: stalled readers got a polling reader evicted

**Found by** an independent test of client connections (a model), on bf408e7. It was a regression of 2a5d408.

**Symptom.** With five stopped `ordercast listen` processes, a client that read 600 KB every 100 ms got `slow_reader` after 2.4 s.

**Cause.** From half of `receive_budget_bytes`, the fix of [207](bug-207-ended-readers-evict-healthy-ones.md) limited each queue to 256 KiB. A poll ended at the empty queue, and the rest counted against the client. Sockets had the same fault, with 32 KiB.

**Fix.** When a reader has emptied its blocked queue, the frames that still wait are added to its allowance and to its queue's limit. A socket whose client has read is enlarged up to three quarters of the budget.
That left the fault in place once the queues had three quarters, so such a reader also gets half of the reserve beyond that.

**Cost.** During a catch-up, a reader that empties its queue can have a private copy of up to `receive_limit_bytes`.

**Test.** `evicted_readers_that_stay_open_do_not_evict_a_polling_reader`.
It fails with any of the three parts disabled. The reproducer held in its one run, on cd8798c.
