# 4901: moves overflow stores whose own messages fit

**Found by** an independent test of the replays (a model), with real daemons. It is a regression of [the moves](history-moves.md), and it is open.

**Symptom.** Each of four holder groups in turn got a burst of 88 or 92% of `history_bytes`. Two stores evicted while six stayed at 13/16, and a cursor got `expired`. Without moves it got every message.

**Cause.** A store moves until 3/16 is free, but a target needs over 4/16. So the excess of the first groups fills the last group's stores, and cannot return.

**Failed attempts.** A store with under 2/16 free could move to any follower with more free bytes than itself. The test still evicted at 88%, because ring members had the free space.
With ring members as targets too, it held at 88%. At 92% it failed, and so did the real daemons in two of two runs, so the change was dropped. An untested explanation is that a sender uses inventories for 2 s, and offers segments to a store that has filled since.

**Why the moves stay.** This needs bursts between 13/16 and all of the limit, and the loss is reported. Without moves, [any busy sender](bug-3003-busy-origin-shortens-history.md) shortens the history of all groups.

**Test.** `moves_cause_no_eviction_of_bursts_that_fit_their_holders` is an expected failure.
