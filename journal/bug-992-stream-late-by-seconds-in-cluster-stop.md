# 992: a stream that is late by 1 to 3 s breaks a cluster stop

**Open.** No fix was tried. It is what remains of [910](bug-910-late-stream-leaves-cluster-stop.md) and [912](bug-912-late-stream-ends-quorum.md), whose tests stall a stream for only 450 and 700 ms.
The operations guide claimed since cced322 that a stop tolerates any delay below `removal_timeout`, and now links to the known issues.

**Found by** an independent test of the ring (a model), with real processes on fe9ee39. The causes are from reading.

| | Late leaf that the quorum needs | Late leaf that stops first |
| --- | --- | --- |
| Trigger | 7 hosts, with signals 1.6 s apart. The leaf is sent 1 MB over a downlink of 10 Mbit/s, or receives nothing for 1 or 3 s | 12 hosts, with signals 30 ms apart. The leaf receives nothing for 3 s |
| Symptom | The last daemon loses all 10 accepted sends, and exits with 1 | The leaf's client gets none of 8 messages, and then `daemon_stopped` |
| Held | With 20 Mbit/s, and with a gap of 0.5 s | With a gap of 1.5 s |
| Cause, in `advance_stop` | The leaf is suspended after 0.8 s, which ends the quorum for 0.1 s. `!participant.has_quorum()` ends its stop at once, so it cannot resume. `has_stalled` would end it after 2 s without a complete item | A drained daemon that no other one needs exits 2 s after `available_at` |

**Possible fix.** Wait for `removal_timeout` in those places. That would delay the exit of every daemon whose ring has already ended.

**Tests.** Two expected failures in `graceful_stop.rs`, which both pass without the stall:

- `stream_that_is_late_by_seconds_does_not_end_the_quorum_of_a_cluster_stop`
- `leaf_that_receives_nothing_for_seconds_gets_the_messages_of_a_cluster_stop`
