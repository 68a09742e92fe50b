# The event loop at each limit

## Problem

Three bugs (3000, 3005, 3011) were requests within the documented limits whose work nothing bounded. No check looked for others.

## Method

`measure_limits` starts 4 daemons with `ring_size = 3` for each case, and has the clients on a ring member. Each cell has the CPU time of the longest iteration of any event loop, and the peak resident memory of the largest daemon.
*Promotion* is the crash of another ring member, which the leaf replaces through a snapshot. `suspicion_timeout_ms` is 1,000, so that a busy machine changes no role.

The daemon logs that time itself at the debug level. A probe from outside was rejected on paper, because it cannot tell one long iteration from its own wait for a CPU.

## Results

A release build, with everything on 3 cores of a virtual machine whose 32 cores had a load of about 75. Each row is one run, and the shared caches can double a time.

| Case | Load | In use | Promotion | Exit |
| --- | --- | --- | --- | --- |
| `idle` | None | 1 ms, 14 MiB | 1 ms, 13 MiB | 1 ms, 13 MiB |
| `clients` | `max_client_count` sockets with a group each, and every query | 33 ms, 121 MiB | 3 ms, 109 MiB | 2 ms, 106 MiB |
| `queues` | The same with shared memory, as far as the descriptors allow | 9 ms, 54 MiB | 3 ms, 53 MiB | 2 ms, 51 MiB |
| `members` | 2,000 members of one group, a flood, and messages of 1 MiB | 14 ms, 230 MiB | 2 ms, 229 MiB | 5 ms, 229 MiB |
| `subscribers` | The same with `max_client_count` subscribers of one prefix | 95 ms, 568 MiB | 8 ms, 432 MiB | 3 ms, 431 MiB |
| `memberships` | One connection with `max_membership_count` groups, and every query | 27 ms, 816 MiB | 4 ms, 670 MiB | 18 ms, 672 MiB |
| `group_table` | The same with the longest names, which is `max_group_table_bytes` | 32 ms, 2055 MiB | 9 ms, 1661 MiB | 114 ms, 1659 MiB |
| `subscribe` | 4 connections with a SUBSCRIBE of 1 MiB each, which has 209,000 groups | 87 ms, 649 MiB | 26 ms, 649 MiB | 76 ms, 566 MiB |
| `prefixes` | 65,536 prefixes of 255 bytes | 26 ms, 170 MiB | 20 ms, 169 MiB | 50 ms, 149 MiB |
| `shards` | 65,536 shards of one prefix of 255 bytes | 12 ms, 133 MiB | 10 ms, 132 MiB | 35 ms, 112 MiB |
| `nested` | 65,536 nested prefixes and shards, a flood to 64 such groups, and its replay | 29 ms, 104 MiB | 11 ms, 102 MiB | 60 ms, 88 MiB |
| `small_sends` | 16 connections fill `send_buffer_bytes` with empty messages | 5 ms, 248 MiB | 1 ms, 240 MiB | 1 ms, 240 MiB |
| `safe_sends` | The same with safe messages | 6 ms, 214 MiB | 1 ms, 197 MiB | 1 ms, 197 MiB |
| `wide_sends` | The same to 64 groups of 255 bytes | 11 ms, 554 MiB | 1 ms, 490 MiB | 2 ms, 487 MiB |
| `large_sends` | The same with safe messages of 1 MiB | 7 ms, 626 MiB | 1 ms, 566 MiB | 0 ms, 564 MiB |
| `request_budget` | 200 sockets with an incomplete send of 1 MiB | 1 ms, 82 MiB | 1 ms, 82 MiB | 3 ms, 88 MiB |
| `receive_limit` | A stalled socket exceeds `max_receive_limit_bytes` with empty messages | 4 ms, 313 MiB | 1 ms, 313 MiB | 0 ms, 309 MiB |
| `receive_budget` | 12 stalled sockets exceed `receive_budget_bytes` | 9 ms, 1058 MiB | 1 ms, 1037 MiB | 3 ms, 1037 MiB |
| `queue_budget` | The same with shared memory | 3 ms, 1061 MiB | 3 ms, 1060 MiB | 1 ms, 1040 MiB |
| `retention` | Small messages to a paused leaf exceed `retention_bytes` | 38 ms, 631 MiB | 1 ms, 389 MiB | 0 ms, 389 MiB |
| `history` | Small messages exceed `history_bytes`, and a SUBSCRIBE of 1 MiB replays them | 114 ms, 767 MiB | 19 ms, 759 MiB | 11 ms, 696 MiB |
| `outcomes` | 131,072 ended connections with `resume` | 4 ms, 28 MiB | 13 ms, 31 MiB | 0 ms, 31 MiB |

The memory includes the history of up to 512 MiB. `group_table` peaks just above its 2,031 MiB, with the reply to `groups`, and `receive_budget` at the two budgets and 34 MiB.

## What it has found

The earlier times are those of the development build, except that of `subscribe`.

| Case | Before | Result |
| --- | --- | --- |
| `nested`, in use | 490 ms | [Bug 4801](bug-4801-lookups-of-prefixes-are-not-counted.md), fixed. The development build still took 70 to 129 ms in four later runs |
| `clients`, in use | 167 ms | [Bug 4802](bug-4802-concurrent-client-queries-stall-daemon.md), fixed |
| `shards`, promotion | 35 ms | The rest of [bug 3011](bug-3000-shard-removal-stalls-cluster.md), fixed from protocol version 9 |
| `subscribe` and `history`, in use | 186 ms | [Bug 4804](bug-4804-large-subscribe-is-one-step.md), open |
| `group_table` and `subscribe` at the exit, and `subscribers` in use | | Not traced. In other runs they took 53 ms, 39 and 94 ms, and 18 ms |
| The exit of 65,536 prefixes | | Still one step, of 35 to 60 ms |

The benchmark fails at 100 ms, so this run has failed for `group_table` and `history`. It has no case with followers, access rules, elections or tracked leaves.
