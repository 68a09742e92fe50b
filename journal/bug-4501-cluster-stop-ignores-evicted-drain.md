# 4501: at protocol version 8, `stop --cluster` succeeded although a drain had evicted its client

**Found by** an independent test of the replays (a model).

**Symptom.** A paused reader of another daemon had 10 of 1,520 messages and `slow_reader`, and the command's exit status was 0. Its [drain](replay-drain.md) had needed expired messages. One that reached `receive_budget_bytes` ended likewise.

**Cause.** Version 8 has no phase for a loss, and a daemon [reported](abandoned-replays.md) only the drains that timed out. An evicted replay left the table like a complete one.

**Fix.** If a daemon has evicted a reader between the start of the stop and the end of its drains, it sends the same records as for a timeout. The evicted connection can have ended by then, so they are for a new one without a client, `unnamed-slow-reader`. The command prints that name, and the daemon's log has the real ones.

**Not built.** A report by the evicted connection itself would have the real name. But its disconnect waits for its queued requests, and can follow the report that the daemon is drained.

**Limits,** at version 8. Other daemons do not learn of an eviction after the drains, or while a client has that name.

**Test.** `cluster_stop_reports_an_evicted_drain`.
