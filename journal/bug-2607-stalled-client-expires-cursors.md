# 2607, 2806: one stalled client made its host's other clients lose messages in a restart

**Found by** the independent tests of resumption and of the operator's tools (models).

**Symptom.** A healthy resuming client got `daemon_stopped`, could not connect for 60 s, and then got `expired`.

**Cause.** The barrier ends all connections, and the daemon then waited 60 s for a client that takes no backlog file. That equals the default `history_ms`.

**Fix.** A daemon that has a subscriber at the start of its stop waits at most a quarter of `history_ms`. If it has evicted history for `history_bytes`, a quarter of its present reach applies. `stop --cluster` keeps 60 s, because no cursor outlasts it.

**Cost.** On such a daemon, a paused client without a file has 15 s instead of 60 s, and then gets `slow_reader`.

**Second fix.** A leaf did not know the replicas' reach, so it used its own `history_ms`, and so did a ring member beside followers. From protocol version 9, an inventory states the reach of a store that has evicted messages. A stop that has waited 0.5 s for a backlog surveys the replicas, and repeats that, because the evictions can begin during the wait.
The second shortest reach counts, so one small store shortens no wait. A forecast from the recorded rate was rejected on paper: a short burst would cut off slow readers although the history lasts.

**Limit.** At version 8, a leaf still uses its `history_ms`.

**Test.** `stalled_client_does_not_expire_the_cursor_of_another` fails without the fix, and `tests/open_bugs/fixed_2607_stalled_client_expires_cursor_on_leaf.py` without the second.

**Expected failure.** `tests/open_bugs/bug_2607_version_8_stalled_client_expires_cursor.py`.
