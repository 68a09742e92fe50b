# 910: a daemon with a late stream left a cluster stop early

**Found by** an independent test of the core (a model), with the script `slow_leaf_leaves_cluster_stop`.

**Symptom.** All daemons got SIGTERM 50 ms apart. The first had a downlink of 100 Mbit/s and a burst of 8 MB. Its client missed most of that, and got `daemon_stopped`.

**Cause.** The daemon measured the time since the last stop in its own stream, where the next report waited behind the burst. The sequencer granted its request for removal, and discarded the stream.

**Fix.** The request states how many running daemons its origin knows of. The sequencer ignores it if there are fewer. The daemon waits again once it has that report, and repeats a request every second.
The repetition covers a restart that restores the number before the daemon has seen it fall.

**Cost.** One more byte in the request, in protocol version 7. A daemon whose stream is late by over `removal_timeout` still exits.

**Test.** `graceful_stop::daemon_with_a_late_stream_does_not_leave_a_cluster_stop_early` fails without the fix. Its first version slowed the leaf's link, and passed, because the simulator limits only what a host sends.

**Script runs.** It held in 3 of 3 with the fix.
