# 1512: at a stop, the copies to queues displaced the backlogs of socket readers

**Found by** an independent test of the clients (a model), on eb12b56, with the script `stop_discards_reader_backlogs`.

**Symptom.** 40 socket readers of their own groups and 100 shared-memory readers of one group were about 5 MB behind, and kept reading. After SIGTERM, 15 or 16 socket readers got about 310 of 1,300 flushed messages, and then `daemon_stopped`.

**Cause.** A queue outlasts the daemon, so an ended connection's queue takes all its shared frames. Only the queues' own three quarters of `receive_budget_bytes` limited those copies.
With the sockets' frames, the total exceeded the budget, whose enforcement discarded the largest backlogs.

**Fix.** An ended connection's queue grows only while all events take at most 7/8 of the budget. It otherwise continues in its retained pages, as it does at the queues' limit.

**The same mistake elsewhere,** found by reading. Backlog files can fill the budget, after which a growing socket buffer had the same effect. The enforcement now discards no backlog that precedes `daemon_stopped`.

**Cost.** During a stop, socket buffers can exceed the budget by up to about 0.6 MB for each socket client that reads, or by more for an earlier library's larger buffer. Their own shares of the budget still apply.

**Tests.** `copies_to_ended_queues_stay_within_the_budget_and_displace_no_backlog` and `exceeded_budget_discards_no_backlog_of_a_stop` fail without the fix. The script held in 2 of 2 runs, and broke in its one run without the fix.
