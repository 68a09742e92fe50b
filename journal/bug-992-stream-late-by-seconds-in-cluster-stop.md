# 992: a stream that is late by 1 to 3 s broke a cluster stop

It was what remained of [910](bug-910-late-stream-leaves-cluster-stop.md) and [912](bug-912-late-stream-ends-quorum.md), whose tests stall a stream for only 450 and 700 ms.

**Found by** an independent test of the ring (a model), with real processes on fe9ee39. The causes are from reading.

| | Late leaf that the quorum needs | Late leaf that stops first |
| --- | --- | --- |
| Trigger | 7 hosts, with signals 1.6 s apart. The leaf is sent 1 MB over a downlink of 10 Mbit/s, or receives nothing for 1 or 3 s | 12 hosts, with signals 30 ms apart. The leaf receives nothing for 3 s |
| Symptom | The last daemon loses all 10 accepted sends, and exits with 1 | The leaf's client gets none of 8 messages, and then `daemon_stopped` |
| Held | With 20 Mbit/s, and with a gap of 0.5 s | With a gap of 1.5 s |
| Cause, in `advance_stop` | The leaf is suspended after 0.8 s, which ends the quorum for 0.1 s. `!participant.has_quorum()` ends its stop at once, so it cannot resume. `has_stalled` would end it after 2 s without a complete item | A drained daemon that no other one needs exits 2 s after `available_at` |

**Common cause.** Five rules inferred from silence or a lost quorum that the other daemons had left. A late stream has the same symptoms. The fixes of 910 and 912 had each lengthened one such wait.
A test of every role found two more cases. Ring members exited while a late daemon's suspension interrupted the quorum. A late replica reported its stop only to itself, so no other daemon waited for it.

**Fix.** An exit before `removal_timeout` needs a statement of the sequencer:

| Statement | Exit |
| --- | --- |
| The daemon is removed | As before |
| The new stage `Departing`: a daemon that the quorum needs was granted its removal. Or the generation has ended | By the former short waits |
| Every daemon is stopping, and has acknowledged the last message | After 100 ms |
| Every daemon is stopping, and this one has the last message | After 2 s of its upstream's silence, unless it is a ring member |

A daemon whose upstream is silent also sends its report to a random replica and two random hosts. The stop's timeouts now have the minimum of 5 × `suspicion_timeout` that a running daemon has.

**Cost.** A daemon that stops while it is cut off, or after its cluster has lost the quorum or the ring, exits `removal_timeout` after that loss instead of 2 s. One more stage in protocol version 7.

**First version.** It emitted the stage only with the next control record, which an idle cluster lacks. `ring_handover::restart_of_a_majority_waits_for_a_long_transfer` found that.

**Tests,** in `graceful_stop.rs`. All fail without the fix, the last two in 54 of their 120 schedules:

- `stream_that_is_late_by_seconds_does_not_end_the_quorum_of_a_cluster_stop`
- `leaf_that_receives_nothing_for_seconds_gets_the_messages_of_a_cluster_stop`
- `fast_cluster_stop_tolerates_a_stall_of_any_daemon`
- `slow_cluster_stop_tolerates_a_stall_of_any_daemon_of_the_last_quorum`

`stop_of_a_majority_does_not_last_until_removal_timeout` bounds the cost, and `stop_with_a_short_removal_timeout_outlasts_a_partition_of_300_ms` covers the minimum.

**Script runs.** Both held in 3 of 3. The first also held once with 2 Mbit/s, and once with a drop of 3 s. A partition in both directions remains open as [1035](bug-1035-cut-off-daemon-in-cluster-stop.md).
