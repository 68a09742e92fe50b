# 2906: after the loss of the ring, a replaying client lacked flushed safe messages

**Found by** the independent check of the record of requests (a model).

**Symptom.** A slow resuming client got 2,105 of 3,000 flushed safe messages and then `no_quorum`, although surviving members stored all of them.

**Cause.** A daemon that leaves its generation drops that history and every replay.

**Fix, in part.** The notice is now `slow_reader`, as for [2801](bug-2801-cluster-stop-ends-replay.md), so the client knows that it lacks events.

**Open.** The messages are still missing. The daemons would have to keep the lost generation's history until its replays have ended.

**Tests.** `ring_loss_reports_an_abandoned_replay` fails without the fix. `ring_loss_completes_the_replay_of_a_paused_reader` is the expected failure.
