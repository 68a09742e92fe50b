# 2907, 2905, 2904: a replay decided without the holders that it had not read from

**Found by** the independent check of recorded client histories (a model).

| Bug | Symptom |
| --- | --- |
| 2907 | While one holder group returned from a partition of 3 s, a replay from the oldest position had none of 1,900 messages, and no report |
| 2905 | A replay from a cursor ended with `lost` just after such a partition |
| 2904 | A daemon that could not reach the ring members for 25 s reported `lost`, although no daemon had failed |

**Cause.** Whether every daemon had answered was tested when a round ended. A late answer completed the directory, but the round had been built without that daemon.
The wait before `lost` counted from the first failure, so it had passed by then. And silence for `removal_timeout` counted as a loss, also for an admitted daemon.

**Fix.** A round and a search record at their start whether the directory is complete. Only such *conclusive* failures count, and any other restarts the wait, so two short partitions do not add up.
Silence decides nothing until `history_ms` has passed, and then gives `expired`. The delay between two attempts, which grew without a limit, is at most 1 s.

**4100,** found by reading the code for this fix. A search with a complete directory was final at once, although `lost` waits 1 s for a backfill or a moving segment. So a replay from the oldest position just after a holder group's pause could silently start after that pause. Both now share one rule, in `replays/failure.rs`.
The search also tests the expired position itself, which is the start of no span if the shard that expired there is gone.

**Not built.** A search that restarts when a source is added. It is inconclusive anyway, and the next one follows within 1 s.

**Cost.** Behind a lasting partial partition, a replay and its live events wait for up to `history_ms` instead of `removal_timeout`. After a real loss, a replay from the oldest position starts about 1 s later.

**Tests.** `history::verdicts`. The test of an idle cluster with unreachable holders required `lost` after `removal_timeout`. It now requires no verdict then, and `expired` after `history_ms`.
