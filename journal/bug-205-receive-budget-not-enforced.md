# 205: `receive_budget_bytes` was not enforced

**Found by** an independent test of the limits (a model), on 1f108d6.

**Symptom.** 150 stalled readers of 40,000-byte messages took 929 MiB, and the kernel killed the daemon in a cgroup of 768 MiB.

**Cause.** The check used the total, and the enforcement only the connections' part, against a target that saturated at 0. It then reported success.

**Fix.** `clients/receive_budget.rs` has one total, which the check, the release of read events and the eviction all use. It has two kinds of memory:

| Kind | Contents | Limit |
| --- | --- | --- |
| Kernel | Queue pages, enlarged socket buffers, and those of ended connections | Before it grows, because no eviction frees it |
| Heap | Shared frames with the allocator's rounding, references, socket backlogs and replies | By evicting the clients with the most of it |

**Cost.** The same events count for more, so the budget evicts a little earlier.

**Test.** `readers_of_separate_groups_stay_within_the_budget`: without the fix, the total exceeded the budget with sockets and 40,000 bytes.

**Runs.** On cd8798c, the reproducer held in 3 of 3 runs.
