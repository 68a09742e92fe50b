# 4722: a first join at a crash replayed from a direct message's cursor

**Found by** an independent test of the clients (a model), with real daemons.

**Symptom.** A resuming client without groups had received a direct message. Its daemon crashed before it answered the first join. The client got a false `HistoryUnavailable`, or with a younger direct message, messages from before the join.

**Cause.** Every library resumed from its last cursor once the join was recorded, although that cursor preceded the subscription.

**Fix.** A connection's cursor becomes the next start only after its first `Progress`, which precedes every event of the subscription. Rust also took any cursor as the permission to send after a first join, and now waits for that `Progress` like the others.

**Test.** `test_unanswered_first_join_replays_no_earlier_message` runs in every library.
