# 2152: a read-ahead hid that a reader is as fast as its groups

**Found by** the property test of the [rule for slow readers](slow-reader-rule.md). Each case has a test in `reader_lag/tests.rs`, which was an expected failure.

| Case | Frequency | Cause |
| --- | --- | --- |
| Exactly the groups' rate, with pauses of the daemon | 2 of 3,000 scenarios at that rate | The reader never recovers the time of a pause. Its library hides that backlog, so the daemon forgets the pause |
| A library takes a part of the state views before one awaits it, and then nothing for 6 s | 1 of 60,000 scenarios with views | The daemon cannot tell that from a stalled reader's socket buffer, so it gives no [credit](bug-2181-state-views-evict-reader.md) |

**First fix.** A library that had taken all of the views also got no credit, in 2 of 20,000 scenarios. It now does. So does a stalled reader whose socket buffer holds all views, which stays until it is behind by as many other events.

**Options.** Never forgetting a pause would raise the allowed lag of every old connection without a bound. A credit without a read would keep a stalled reader of quiet groups above its limit indefinitely.
Both cases need the application's position. A frame for that would need a write for each batch in every socket library, and would not help released ones, so it was not built.

**Fix.** The [excused bytes](excused-bytes.md) add to the limit, so the limit itself covers a hidden backlog, which closes the first case.
For the second, a reader has read if it has taken more than its socket can hold, or if its library's [window frames](receive-window.md) report that the application advances.

**Limit.** A socket client that reads under 0.55 MB ahead, and then consumes under 256 KiB in 5 s, still looks stalled.
