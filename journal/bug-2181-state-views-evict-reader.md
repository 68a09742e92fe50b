# 2181: the views of another daemon's pause evicted a healthy reader

**Found by** an independent test of 43ac338a. It is a regression of [1101](bug-1101-state-views-evict-readers.md) by the [rule for slow readers](slow-reader-rule.md).

**Symptom.** A reader took 1,000 events per second, and its 20,000 groups had no message. Another daemon with members of those groups paused for 2 s, and the reader got `slow_reader` after 8 to 10 s.

**Cause.** The rule treated the 40,000 views as a delay of 5 s. They are additional events, so the time is their count divided by the reader's rate. The test of 1101 had been replaced by one that asserted only the 5 s.

**Fix.** A reader that is as fast as its groups needs no longer for a view than they need for as many bytes, or for one event. So each state view, and one later event for each, count as a credit in bytes.
A second checkpoint is set that far before the newest event, and its wait decides. The first one still decides when the reader has kept up, which ends the credit, and it disconnects a reader that has taken nothing since the first view.

| Option | Verdict |
| --- | --- |
| Omit the views' bytes until the reader has passed them | Rejected on paper. The messages that have waited behind them then exceed the limit |
| A credit of only the views' bytes | Rejected on paper. A reader that needs the same time for each event reads small views at a lower byte rate than its groups have |
| Add the time in which the reader is within the views to its allowed lag | Rejected on paper. A library that reads ahead has passed them before its application begins |
| Add the credit to the limit | Rejected on paper. With a delay at the same time, both the limit and the allowed lag are exceeded |
| End the credit relative to its first view | Failed at seed 3420 of the property test: later views lost their credit with the earlier ones |

**Wrong guess.** A socket reports space only once it is nearly empty, so a reader below about 80 kB/s seemed to show no read within 6 s, and a write before each disconnect was added. Its test passed without it, because each heartbeat already writes to the socket. It was removed.

**Cost.** Each delivery checks the frame's type. A reader that stalls after its first read stays until it is behind by its credit, within the budget. Credits add up while changes of state recur and the reader has no time to keep up.

**Tests.** The property test draws up to three bursts of up to 8,192 views, with a reader's time proportional to events or to bytes. Of 20,000 readers at 105% of their groups' rate or more, 2 were disconnected ([2152](bug-2152-read-ahead-hides-fast-reader.md)).
`views_are_a_catch_up_only_if_the_state_of_a_daemon_causes_them` is restored, and also has a reader that needs 40 s.
