# 2906: after the loss of the ring, a replaying client lacked flushed safe messages

**Found by** the independent check of the record of requests (a model).

**Symptom.** A slow resuming client got 2,105 of 3,000 flushed safe messages and then `no_quorum`, although surviving members stored all of them.

**Cause.** A daemon that left its generation dropped that history and every replay.

**Fix.** The survivors keep serving that history, and each [drains](replay-drain.md) its replays. The client then gets its tail and `no_quorum`, or `slow_reader` if the drain fails.

**Open rest.** The SUBSCRIBE can lack a position at the loss: it is new, or has a prefix and waits for its replay. The client then gets every message up to its daemon's position, which is at most 3 s old, and `slow_reader`.
Reading further would need the end of the survivors' stores, which differs by shard, and no store proves that it has the last message. `loss_of_the_ring_completes_a_replay_before_its_join` is the expected failure.

**A history that ends before the replay.** If the surviving member lacked the last entries before the SUBSCRIBE, the client got 0 of 200 stored messages. A round fails as a whole, and so did the search for the oldest position.
In a lost generation, the rounds now bisect an incomplete span, and a replay from the oldest position starts no later than the limit of expiry. The client gets every message before the first gap, and `slow_reader` 3 s later. The test is `drain_delivers_the_history_of_a_survivor_that_lacks_the_last_entries`.

**Tests.** `ring_loss_completes_the_replays_of_paused_readers`, `loss_of_the_ring_completes_every_replay` and `tails::drains` require every message. `ring_loss_reports_an_abandoned_replay` has a receive budget that is too small.
