# 4602: a small receive budget slowed concurrent replays under packet loss

**Found by** an independent test of the replays (a model), with real daemons on a loaded machine. An earlier test with such a budget had seen fast readers get `expired`.

**Symptom.** At 2% loss, each of four readers got 0.2 to 0.8 MB/s with a budget of 4 to 6 MiB, and 1.9 to 2.6 with the default.

**Cause.** A page has at most a quarter of the budget, divided by the replays. A reader then paused within a round, and the next round, for the first reader that had space again, discarded the rest. So most messages were read several times.

**Fix.** If a round has had a timeout, the next one waits for the readers that have paused in it. The wait is at most that round's duration, and 400 ms. Without a timeout nothing changes, because a repetition is then cheap.

| Four readers at 2% loss | Before | After |
| --- | --- | --- |
| Real daemons, a budget of 4 MiB, 4 to 8 ms of round trip, one run on two leaves | 0.35 to 0.9 MB/s each | 2.9 to 3.2 |
| The same with the default budget | 2.7 to 2.9 | 2.7 to 3.3 |
| The simulation's replay of 10 MB | 13.4 s, 76 MB sent | 3.3 s, 32 MB sent, as for one reader |

**Cost.** On a lossy path, each round for a slow reader can delay the other replays by that wait.

**Not changed.** About 3 MB/s remains the rate on such a path, because each incomplete page is repeated whole and shrinks the window. By reading, the simulation's 32 MB also include a first round that is discarded at 8 MiB.

**Tests.** `impaired_sources::readers_with_small_pages_share_the_rounds_of_a_lossy_path`, and `stalled_reader_does_not_block_the_rounds_of_a_lossy_path` for the limit of the wait.
