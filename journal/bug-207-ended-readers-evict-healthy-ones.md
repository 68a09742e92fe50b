# 207: evicted readers that stayed open got healthy ones evicted

**Found by** an independent test of the limits (a model), on 1f108d6.

**Symptoms.** With 2,500 evicted shared-memory readers, every new client got `slow_reader` at its first large message. With seven stopped `ordercast listen` processes, a reader of 50 MB/s did.

**Causes.** Releasing a queue's unused pages raised its charge by the retained pages, after the check of the queues' limit. The total then stayed above the budget, and the daemon evicted for memory that no eviction frees.
At the queues' limit, a reader also got only 64 KiB per 2 ms, however fast it read.

**Fix.** A release never raises a charge, so [kernel memory](bug-205-receive-budget-not-enforced.md) stays below the budget's target. From half of the budget, a queue takes only 256 KiB, and the rest stays shared, where an eviction frees it.
A blocked queue is tried again after 50 µs if its reader had emptied it, and otherwise after twice the previous interval, up to 2 ms. A client without fragments gets whole frames from a reserve of an eighth of the budget, and waits beyond that.

**Cost.** Under memory pressure, an evicted shared-memory reader has a shorter prefix, and a fast one causes more iterations.

**Test.** `evicted_readers_that_stay_open_cost_others_neither_their_connection_nor_their_rate`.

**Runs.** On cd8798c, each reproducer held in 3 of 3 runs.
