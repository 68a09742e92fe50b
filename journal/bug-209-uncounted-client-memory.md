# 209: client memory that no limit counted

**Found by** an independent test of the limits (a model), on 1f108d6.

## Unread socket bytes

**Symptom.** 2,000 evicted socket readers that stayed open charged 1,025 MiB to the daemon's cgroup, while `receive_memory_bytes` was 0.

**Cause.** Each socket had a send buffer of 512 KiB, which counted only as a connection.

**Fix.** A buffer starts at 32 KiB. When it fills, it is enlarged if kernel memory is under half of the receive budget, and counts in full until a heartbeat finds it read. A write thus needs no system call for the account.

**Cost.** Three system calls for an enlargement, at most once per heartbeat unless the budget is reached. Beyond about 540 full buffers, further readers have 32 KiB in the kernel.

**Test.** `evicted_readers_that_stay_open_cost_others_neither_their_connection_nor_their_rate`: without the fix, 48 sockets held 24.8 MB with a count of 0.
