# 109: survivors of a lost ring differed on safe messages

**Found by** an independent test of the known issues (a model), with `safe_after_ring_loss` and `flushed_safe_message_lost`.

**Symptom.** After the crash of the ring's majority, some survivors had delivered a safe message and others had not. A flushed one could reach no member.

**Cause.** Without a ring, nobody passed the last committed items on. A `flush` returned once the release had reached the sender's daemon alone.

**Fix.** 2418840: such a daemon asks every replica for its next items before the notice (`item_recovery.rs`). In addition, a safe message, and each later request of its connection, is confirmed only once every active daemon has acknowledged its position.

**What remains.** Only replicas supply items, so if none that has an entry survives, leaves can still differ on an unflushed message. A crashed daemon can also have delivered a message that no survivor delivers. Neither had an attempt.

**Cost.** The confirmation of a safe message takes one more round of acknowledgements, and occupies the send window meanwhile. This was not measured.

**Test.** `ring_loss::` in the simulator. `flushed_safe_message_has_reached_its_member_when_the_whole_ring_crashes` fails without the delayed confirmation. The others were not run against the code without the fix.

**Script runs.** Both held in 3 of 3.
