# 4623: a drain times out while its round still receives pages (open)

**Found by** an independent test of the history (a model), with real daemons.

**Symptom.** Three paused readers were replaying 10,000 messages of 1,500 bytes when the ring was lost. At 5% packet loss, or 3% with a round trip of 20 ms, some got as few as none of them, and then `slow_reader`. Every holder was running. Before the [drain](replay-drain.md) existed, they got none of the rest either.

**Cause,** by reading and from the metrics. `DrainTimer` counts only released bytes as progress, and a round of 2 to 8 MiB releases nothing until it is complete. Below 1 to 3 MB/s, that takes longer than `TAIL_WAIT`. It may also explain the stalls of [4584](bug-4584-stalled-drain-delays-the-notice.md).

**Untried fix.** Count each completed page as progress. `history_ms` already bounds the total.

**Test.** `large_drain_on_a_long_path_is_complete` is an expected failure, and its control on a short path passes.
