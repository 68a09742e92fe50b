# 2006: the packaged unit disabled a memory limit

**Found by** reading the unit beside the fix of [209](bug-209-uncounted-client-memory.md).

**Symptom.** Under the unit, a client could make the daemon allocate request pages without a limit, and nothing reported it.

**Cause.** `@system-service` lacks `mincore`, and the unit makes a denied call fail with `EPERM`. The daemon ignored the result, and counted every page as present. No test ran under the filter.

**Fix.** The unit allows the call. After a failure, every page counts as absent, so each page of zeros counts against the budget.

| After a failure | Result |
| --- | --- |
| Refuse to start | A container's filter would stop every client for a limit that only a hostile one reaches |
| `lseek` with `SEEK_HOLE` | Exact, but a second mechanism, and it needs the queue's descriptor |
| Count every page of zeros | Chosen. An honest client counts only with large payloads of zeros, and for at most its queue |

**Tests.** `unwritten_pages_count_although_mincore_fails`, and `packaging/check_system_calls.py`, which runs a cluster under the unit's filter and makes any denied call fatal.
