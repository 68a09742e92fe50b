# 2801, 2901: `stop --cluster` ended a replay, and exited with 0

**Found by** the independent tests of the operator's tools and of the record of requests (models).

**Symptom.** A client that replayed 20,001 messages got 5,630 and then `daemon_stopped`, which promises a complete stream. The command exited with 0.

**Cause.** The barrier ended every connection alike. It deleted a replay together with the live events that waited behind it, and a daemon counted as drained once its requests were confirmed.

**Fix, in part.** A stream that ends during a replay gets `slow_reader`. A stop of the cluster waits up to `removal_timeout` for its replays, and the command fails if one remains. [Abandoned replays](abandoned-replays.md) has the alternatives.
The checker now rejects any other notice during a replay, and requires a stop or an outage as the cause of this one.

**Open.** A reader that needs longer, and any reader at SIGTERM to all daemons, still lacks messages. The daemon would have to read the rest of the replay into the backlog file.

**Tests.** `cluster_stop_waits_for_a_replay`, `cluster_stop_reports_abandoned_replays` and `resuming_client_continues_a_replay_that_a_restart_has_abandoned` fail without the fix. `cluster_stop_completes_the_replays_of_paused_readers` is the expected failure.
