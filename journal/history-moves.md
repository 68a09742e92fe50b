# Moves of the history from full stores

**Problem.** The holders of one busy origin evicted the history while other followers had none ([3003](bug-3003-busy-origin-shortens-history.md)). The alternatives below were compared on paper, unless a result is stated.

| Question | Choice | Rejected |
| --- | --- | --- |
| How to use the other stores | Offer the oldest segments, as a stop does. No message changes, so it works at version 8 and with targets of an earlier build | Rotating the holders changes what the sequencer computes, and the path of every payload |
| When | Above 13/16 of the limit, if the growth of the last quarter of `history_ms` would overflow the store | At 7/8, there is no margin before a store states its oldest eighth as expiring, which a replay from the oldest position omits. Without the prediction, a store that settles at 90% would send its whole stream again for nothing |
| When the sender discards its segment | In three steps: listed by both for 0.3 s, only served for 4 s, removed | At the target's first inventory. A survey can ask the target before the copy and the sender after it, and a survey is used for 2 s. A round of a quiet group covers the moving segments. Without the first step, a simulated search for the oldest position did not end during 1.2 s of moves. Without the second, the same test passed, so that only saves repeated rounds |
| What keeps two daemons from discarding the same segment | The target must state more free bytes than the sender has, and that it runs | A share of the target's own limit, which an inventory does not state |
| Rate | The reader's window, outside the budget of the replays | Within that budget, a lagging follower serves half of the rate that it records |
| The log's shard | Stays | A ring member would send it `commit_copies` times, on the links that limit the ordering |

**Costs.** A busy holder sends each payload once more, and its target receives it. While a store is that full, its daemon surveys the replicas every 2 s, also if none has space. Targets fill only to three quarters, so an uneven load needs a third more memory than the formula states.

**Limits.** The copies can overflow a target whose own messages fit ([4901](bug-4901-moves-overflow-their-targets.md)).
A target that stops or falls silent delays the moves by up to 0.8 s. The free 3/16 must last that long, which is up to 120 MB/s with the default limit. The first version of the fault test sent faster than that for its 4 MiB, and two holders each evicted one segment.
