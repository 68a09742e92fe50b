# 104: the crash of five followers removed healthy daemons

**Found by** an independent test of the known limits (a model), with the script `holder_group_crash`.

**Symptom.** Under load, 6 of 24 crashes of one holder group removed 1 to 4 healthy daemons as `payload_lost`.

**Cause.** A descriptor was submitted while its pushes still waited for their batch. A sender on one of the holders left an ordered message without a copy.

**Fix** (b3dca8a). A batch waits until the recipients' upstreams have its payloads. If they are late, or are holders themselves, an extra replica gets a copy. No ordered message is skipped.

**A regression.** The wait let a large message fill the intake's window for longer, which delayed other origins. Since ce32eef it has a batch of its own.

**Not closed.** A recipient that joins while the message is on its way gets no push. If the origin and every replica with a copy then fail, it gets a notice. `loss_of_the_holders_keeps_a_recipient_that_joins_after_the_push` is the expected failure.

**Cost.** With followers, an agreed message waits for its pushes. The latency bounds of the simulator's `record_forwarding` tests rose from 13, 18 and 24 ms to 17, 20 and 26 ms. The old bounds were correct for the old protocol.

**Later.** The wait for the pushes was [replaced](extra-replica.md) by an extra replica for every batch, which removed that cost.

**Test.** `replicas::pushes` in the simulator, and the mutations `no-extra-replica` and `no-extra-replica-wait`. The script held in 3 of 3 runs of 30 crashes each on bf408e7 and again on b316056.

## A message without a recipient

**Cause.** The expected failure above did not show the limit that it named. Its message had no recipient when the upstream stored it, and such a batch got no extra replica. The join that was ordered first then made it needed.

**Failed attempt.** Every batch with a payload got an extra replica. The expected failure then passed, and so did 190 of the 191 tests of the module `replicas`, with a set-up that no longer finds the holders by such a message.
But `payloads_count_only_on_their_holders` had a paused daemon removed. Probably an extra replica that answered before a backup became a holder, and exceeded its retention limit.
In `replays_of_one_dominant_origin_outrun_the_expiry`, a replay ended with `expired`. Both pass with the change switched off, and neither was traced. It was not kept.

**No complete fix.** The origin, all holders and the extra replica fail at once, or three extra replicas were late. Any fixed number of copies has the first case: no survivor has the payload, and another client may have received it.
The recipient can then neither get the message nor skip it, so it gets a notice. Only a copy on a majority of all hosts before each delivery would tolerate every minority.
