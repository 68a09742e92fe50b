# 2152 (open): a read-ahead hides that a reader is as fast as its groups

**Found by** the property test of the [rule for slow readers](slow-reader-rule.md). Each case is an expected failure in `reader_lag/tests.rs`.

| Case | Frequency | Cause |
| --- | --- | --- |
| Exactly the groups' rate, with pauses of the daemon | 2 of 3,000 scenarios at that rate | The reader never recovers the time of a pause. Its library hides that backlog, so the daemon forgets the pause |
| No read in the 6 s after state views | 2 of 20,000 scenarios with views | The daemon cannot tell the reader from a stalled one, so it gets no [credit](bug-2181-state-views-evict-reader.md) |

**Options.** Never forgetting a pause would raise the allowed lag of every old connection without a bound. A credit without a read would keep a stalled reader of quiet groups above its limit indefinitely.
Both cases need the application's position, which the client protocol does not report.
