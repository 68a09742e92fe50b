# 102: a direct message vanished before its recipient's daemon was admitted

**Found by** independent tests of the recorded histories and of the clients (models), with the scripts `direct_message_gap` and `direct_message_before_admission`.

**Symptom.** A client connected to a searching daemon and published its direct address. A flushed message to it never arrived, later ones did, and the connection stayed open.

**Cause.** The sequencer routed by the daemon's name, to nobody or to the previous incarnation. The connection then continued in the generation.

**First fix** (80f9cb0). The sequencer recorded the ids of recipients that no stream reached, and a daemon ended those connections at its admission. That left [681](bug-681-direct-message-across-generations.md) and [682](bug-682-early-connection-overflow.md).

**Fix.** That of 681 replaces it: a daemon tells no client its address before it has had a quorum.

**Test.** `generation_continuity::restarted_daemon_binds_connections_only_once_their_addresses_work`. The simulator's workload addresses a connection only from that time.

## A connection between two recipients

**Found by** the simulator's `host_changes::random_changes_under_partitions_and_restarts_let_one_generation_order`, seed 5, once another change had shifted its timing.

**Symptom.** An early connection that nobody had addressed got `daemon_removed` at its daemon's admission.

**Cause.** The table kept one range of ids for each incarnation, which included every id between two recipients.

**Fix.** It then kept exact ids, until the table was removed.
