# 1220: idle clients got a polling socket client of 1f108d6 evicted

**Found by** an independent test of the fix of [1111](bug-1111-earlier-pollers-evicted.md) (a model), on 91c0d2c, with the script `idle_clients_evict_old_poller`.

**Symptom.** Beside 300 connections that made no call for 55 s, that bug returned.

**Cause.** A poller's buffer grew only within a quarter of the budget, whereas stalled clients can take half. Heartbeats alone fill an idle socket, which then counts with 480 KiB.

**Fix.** Beyond that quarter, the buffer can take an eighth of what is free of five eighths of the budget. Beside clients with half of the default budget, that is 8 MiB.

**Limit.** Each further poller gets less, and no buffer exceeds 512 KiB once the kernel has five eighths.

**Test.** `buffer_exceeds_its_usual_size_only_if_a_client_without_backlog_frames_empties_it` has a case that fails without the fix. The script held in 3 of 3 runs with idle sockets, and once with paused shared-memory readers.
