# 102: a direct message vanished before its recipient's daemon was admitted

**Found by** independent tests of the recorded histories and of the clients (models), with the scripts `direct_message_gap` and `direct_message_before_admission`.

**Symptom.** A client connected to a searching daemon and published its direct address. A flushed message to it never arrived, later ones did, and the connection stayed open.

**Cause.** The sequencer routed by the daemon's name, to nobody or to the previous incarnation. The connection then continued in the generation.

**Fix** (80f9cb0). The sequencer records the ids of recipients that no stream reaches (`sequencer/early_connections.rs`). A daemon's first item lists them, and it ends those connections with `daemon_removed`. [681](bug-681-direct-message-across-generations.md) and [682](bug-682-early-connection-overflow.md) are what remains.

**Cost.** One more lookup for each direct destination, and up to 8 id ranges for each recorded daemon name on every replica.

**Test.** `generation_continuity::direct_message_before_the_admission_ends_only_its_recipient`.

**A change of the checker's input.** This notice is a new cause of a disconnect. The simulator records it as a close, so P6.4 does not judge it, if a direct message to that connection was accepted and its daemon has seen no quorum yet.

## A connection between two recipients

**Found by** the simulator's `host_changes::random_changes_under_partitions_and_restarts_let_one_generation_order`, seed 5, once another change had shifted its timing.

**Symptom.** An early connection that nobody had addressed got `daemon_removed` at its daemon's admission.

**Cause.** The table kept one range of ids for each incarnation, which included every id between two recipients.

**Fix.** It keeps exact ids, and merges the two closest ranges only beyond 8 for a daemon. With more recipients, an unaddressed connection can still get the notice.

**Test.** The unit test `id_between_two_recipients_is_not_named`.
