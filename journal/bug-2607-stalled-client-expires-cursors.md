# 2607, 2806: one stalled client made its host's other clients lose messages in a restart

**Found by** the independent tests of resumption and of the operator's tools (models).

**Symptom.** A healthy resuming client got `daemon_stopped`, could not connect for 60 s, and then got `expired`.

**Cause.** The barrier ends all connections, and the daemon then waited 60 s for a client that takes no backlog file. That equals the default `history_ms`.

**Fix.** A daemon that has a subscriber at the start of its stop waits at most a quarter of `history_ms`. If it has evicted history for `history_bytes`, a quarter of its present reach applies. `stop --cluster` keeps 60 s, because no cursor outlasts it.

**Cost.** On such a daemon, a paused client without a file has 15 s instead of 60 s, and then gets `slow_reader`.

**Limit.** A leaf does not know the replicas' reach, so it uses its own `history_ms`. `tests/open_bugs/bug_2607_stalled_client_expires_cursor_on_leaf.py` is the expected failure.

**Test.** `stalled_client_does_not_expire_the_cursor_of_another` fails without the fix.
