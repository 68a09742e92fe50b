# 4602: a small receive budget slows concurrent replays under packet loss (open)

**Found by** an independent test of the replays (a model), with real daemons on a loaded machine.

**Symptom.** At 2% loss, each of four readers got 0.2 to 0.8 MB/s with a budget of 4 to 6 MiB, and 1.9 to 2.6 with the default. Before the [hand-over](replay-handover.md) they got 0.3 to 1.6, but some were evicted.

**Cause,** by reading. A page has at most a quarter of the budget, divided by the replays. A reader then pauses within a round, and the next replay's round discards the rest, so they share few rounds.

No fix was tried, and it has no test.
