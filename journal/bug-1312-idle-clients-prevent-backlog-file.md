# 1312: idle socket connections prevented the backlog file

**Found by** an independent test of the clients (a model), on 5809159, with the script `idle_clients_block_backlog_file`.

**Symptom.** Beside 560 connections that had made no call for 55 s, a stop discarded the backlog of a busy client, as in [1012](bug-1012-stop-with-views-or-batches.md).

**Cause.** As in [1220](bug-1220-idle-clients-evict-poller.md), heartbeats fill an idle socket, which then counts with 480 KiB. Such sockets can take half of the budget, which was also the limit for the files. Stalled queues can take three quarters.

**Fix.** The limit for the files is 13/16, so stalled clients leave them at least 32 MiB of the default budget, and idle sockets 160 MiB.
Seven eighths was rejected on paper, because a reading client without fragments needs that last part for a large message.

**Test.** `stalled_clients_leave_space_for_a_backlog_file` fails without the fix. The script held once each with 560 and 1,500 idle connections.
`stop_waits_up_to_its_limit_for_a_backlog_that_exceeds_the_budget` asserts the new limit, and has one more reader, so that two files still do not fit.
