# 4970, 4972, 4973, 5020 to 5023: the read-ahead behind a backlog, and why it was undone

**Found by** two independent tests of the libraries (models), with real daemons. 35bf6709 had caused them, as the fix of [4720](bug-4720-replay-expires-behind-backlog.md) and [4723](bug-4723-reconnection-needs-several-receives.md). No release has them.

| Bug | Symptom | 7fa82f98 |
| --- | --- | --- |
| 4970 | The library read the whole replay, and then nothing, so the daemon evicted a fast reader | Kept refilling the queue |
| 4972 | A receive waited 0.1 s for a handshake again and again, which blocked event loops and deposed leaders | Waited only for a new attempt |
| 4973 | One Python receive decoded megabytes | Bounded the time |
| 5020, 5023 | Resends and `OutcomeUnknown` waited for an empty queue, which the refills prevented | Caused them |
| 5021 | 4970 with a larger backlog, and sends that failed with `ReceiveBufferFull` | Remained |
| 5022 | 4970 on a candidate's connection, which lost messages | Remained |

**Decision.** Both commits are undone. The regressions needed only a backlog at a crash, and the two original bugs need a reader that is `history_ms` behind, or that receives only a few times within it.

**Lesson.** The queue's emptiness also orders outcomes and election events, and the daemon measures a reader by what it takes. A next attempt should read ahead only as many bytes as the application has taken, or report the application's progress to the daemon instead.

**Test.** `tests/open_bugs/fixed_5021_read_ahead_evicts_reader_with_backlog.py`.
