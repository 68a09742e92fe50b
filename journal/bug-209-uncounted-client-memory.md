# 209: client memory that no limit counted

**Found by** an independent test of the limits (a model), on 1f108d6.

## Unread socket bytes

**Symptom.** 2,000 evicted socket readers that stayed open charged 1,025 MiB to the daemon's cgroup, while `receive_memory_bytes` was 0.

**Cause.** Each socket had a send buffer of 512 KiB, which counted only as a connection.

**Fix.** A buffer starts at 32 KiB. When it fills, it is enlarged if kernel memory is under half of the receive budget, and counts in full until a heartbeat finds it read. A write thus needs no system call for the account.

**Cost.** Three system calls for an enlargement, at most once per heartbeat unless the budget is reached. Beyond about 540 full buffers, further readers have 32 KiB in the kernel.

**Test.** `evicted_readers_that_stay_open_cost_others_neither_their_connection_nor_their_rate`: without the fix, 48 sockets held 24.8 MB with a count of 0.

## Unwritten request pages

**Symptom.** 300 connections that published frames without writing their pages charged 898 MiB to the daemon's cgroup.

**Cause.** The daemon's read was the first access, so it allocated them.

**Fix.** The daemon asks `mincore` before it copies a frame. A page that was absent and reads as zeros counts against `request_budget_bytes`, and a client that adds one beyond that budget is disconnected, which frees them. A page that was only swapped out has data, and does not count.

**Cost.** One system call for a request that crosses a page boundary beyond the queue's first 64 KiB.

**Test.** `unwritten_request_pages_stay_within_the_request_budget`.

## Memberships

**Symptom.** With `max_group_table_bytes` = 256 MiB, a ring member whose own client had the memberships took 390 MiB, and the others 191.

**Cause.** The cost covered the sequencer's table, but not that of the member's daemon.

**Fix.** It covers both. The default has risen by the same factor, so it admits as many memberships as before.

**Cost.** A configured value admits about half as many.
