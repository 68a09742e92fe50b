# The faults that explain a disconnect or a lost send

A review (a model) of 1f108d6 listed the excuses in the history checker and the audit. These were narrowed, each with a history that now fails.

| Before | Now | History |
| --- | --- | --- |
| With a low `retention_bytes`, any fault explained a removal | Only an overflow of that daemon, during its outage | `rejects_disconnect_for_retention_overflow_of_another_daemon` |
| A long outage explained a disconnect at any time of the connection | Only once it has lasted `removal_timeout`, and for 2 × `removal_timeout` after its end | `rejects_disconnect_early_in_long_partition`, `rejects_disconnect_long_after_outage` |
| Too many failed daemons explained a lost generation | Only if one has lost its state. The simulator tolerates any minority of leaves | `rejects_lost_generation_after_short_pause_of_majority` |
| Any fault after a close, or a stop in progress, explained a lost send | Only a loss of state or a long outage, and nothing with `daemon_stopped` | `rejects_message_lost_at_client_exit_before_short_pause`, `rejects_loss_of_message_accepted_during_daemon_stop` |
| A divergence or a lost payload counted as a restore | They explain only `daemon_removed` | `rejects_close_without_notice_after_divergence`, `rejects_close_without_notice_after_payload_loss`, `rejects_lost_quorum_after_payload_loss` |
| The audit accepted lost sends of a closed connection near any pause | Only near a crash or a loss of quorum | `short_pause_explains_no_lost_send_of_a_closed_connection` |
| The audit added up separate faults | Only those less than 2 s apart | `removal_needs_an_uninterrupted_isolation_of_removal_timeout` |
| The audit accepted any notice near an outage of a majority | Only after a crash, a stop or a long isolation | `short_pause_of_a_majority_explains_no_disconnect` |
| Any link fault or slow CPU that lasted `removal_timeout` was an outage | Not in the simulator if it only duplicates, loses 15% in sum over its hosts, or adds a quarter of `suspicion_timeout` | `rejects_disconnect_after_long_mild_fault` |
| The ring's tolerance followed its size, whatever had shrunk it | It follows at least the generation's longest ring, less the hosts with an earlier fault | `simulator_rejects_the_loss_of_a_ring_that_has_shrunk_without_a_fault` |
| A payload without a copy explained a removal. 2c18f35 required a lost origin only in one scenario, and for any one payload of the daemon | Each such payload needs a lost origin, in every run | `simulator_rejects_the_loss_of_a_payload_whose_origin_is_running` |
| The audit's outages lasted at least 15 s | After a pause or a partition, they end 5 s after the fault | `short_pause_of_a_majority_explains_no_late_suspension` |

The simulator also excused `daemon_removed` for an early connection, until the fix of [681](bug-681-direct-message-across-generations.md) removed that notice.

**Widened.** A long outage also explains a closed connection's lost send if it follows a chain of faults in which no later message was delivered: see [902](bug-902-failing-seeds.md#seed-91019798).

**Wrong guess:** that a notice follows its outage within one `removal_timeout`. In seed 43, two members of a replaced generation resumed together, and waited for 1.7.

**Not narrowed.** The benchmark counts every loss that lasts `removal_timeout` as an outage. In the simulator, a change of `hosts` explains any size of the ring.
While it lasts, an outage in the audit still excuses suspensions and missed liveness.
