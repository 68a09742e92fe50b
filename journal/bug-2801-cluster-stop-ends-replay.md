# 2801, 2901: `stop --cluster` ended a replay, and exited with 0

**Found by** the independent tests of the operator's tools and of the record of requests (models).

**Symptom.** A client that replayed 20,001 messages got 5,630 and then `daemon_stopped`, which promises a complete stream. The command exited with 0.

**Cause.** The barrier ended every connection alike. It deleted a replay together with the live events that waited behind it, and a daemon counted as drained once its requests were confirmed.

**Fix.** If no quorum keeps running, a stopping daemon [drains](replay-drain.md) its replays before the barrier, so even a paused reader gets every message. If they exceed its memory or its time limit, the client gets `slow_reader` and the command [fails](abandoned-replays.md).
The checker rejects any other notice during a replay, and requires a stop or an outage as the cause of this one.

**First attempt.** The command only waited `removal_timeout` for the readers, and signals did not wait. That gave the right notice, but not the messages.

**Tests.** `cluster_stop_completes_the_replays_of_paused_readers` at both protocol versions, `signals_to_all_daemons_complete_the_replays_of_paused_readers` and `stop_of_the_cluster_completes_every_replay` require every message. `cluster_stop_reports_abandoned_replays` has a receive budget that is too small.
