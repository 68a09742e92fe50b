# Memory that a daemon retains

## Problem

In [30 minutes on 20 hosts](independent-check.md#30-minutes-on-20-hosts), the median RSS rose from 18.2 to 19.4 MiB in the last 20 minutes.

**Wrong guess:** that the growing number of former ring members moved the median. The 162 daemons that ran throughout and were never members rose just as much.
For 32 of them, the run has the parts of the RSS. Medians in MiB:

| Minutes | 0-2.5 | 5-7.5 | 10-12.5 | 15-17.5 | 20-22.5 | 27.5-30 |
| --- | --- | --- | --- | --- | --- | --- |
| Heap and stacks | 7.6 | 9.1 | 9.5 | 10.0 | 10.2 | 10.7 |
| Client queues in shared memory | 1.5 | 1.8 | 1.9 | 2.0 | 2.0 | 2.1 |
| Code | 6.3 | 6.3 | 6.3 | 6.3 | 6.3 | 6.3 |

## Causes

The local runs used `crates/audit` for about a minute, with 24 or 48 daemons of 150 clients, 8,000 sends/s, a `churn_rate` of 1,400, 10 reconnections per second and a fault every 3 s.
heaptrack recorded the live allocations of a build with glibc's allocator, and two leaves and two former members were compared at intervals of 11 s.
No allocation site grew without a bound. The tables of groups, connections and members stayed within 10% on the leaves.

| What grows | Evidence | Bound | Action |
| --- | --- | --- | --- |
| Byte queues: the origin's records, both directions of the uplink, safe payloads | 0.5 to 1 MiB each after one pause or one large message, and never less again. The uplink's are freed only with a change of upstream | 4 MiB each while empty | They shrink |
| The buffers for one request and for one safe message | The size of the largest message so far | About 1 MiB each | They shrink |
| The receive slots of `recvmmsg` | By reading: a burst touches further pages of one allocation | 2 MiB | Kept. A later measurement found them fully resident from the start |
| The first 64 KiB of each client queue | The table above. A backlog touches further pages | 128 KiB per client | Kept at first, [now freed](#the-release-of-free-pages) |
| Encryption sessions with their replay windows | A suspended or restarted daemon asks random hosts. With 400 daemons, six leaves gained 8 to 34 KiB during 14 faults | 4 sessions of about 2.6 KiB per host | Kept: they detect replays |
| A former member's heap | 9 to 19 MiB resident with mimalloc, against 4 to 5 MiB live, as in a leaf. On the 20 hosts, their RSS stayed at 30 to 57 MiB | The member's peak | Kept at first, [now partly freed](#the-release-of-free-pages) |

Each of the first four is a high-water mark. It rises with each new largest burst, and so ever more slowly, which looks like a slow leak in a run of 30 minutes.

## Byte queues

A queue above 64 KiB now frees its allocation after 1,024 consecutive discards that find at most a quarter of it in use. Counting calls needs no clock, and a queue with recurring bursts keeps its memory.
An idle daemon makes few calls, so it can keep a buffer until its traffic resumes.

Large messages arrive at random, so separate runs differed by more than the builds did. The daemons of one run therefore used different builds, chosen by their index.
Median anonymous memory of the leaves at the end, about 30 s after the last fault, in MiB. All started at 4.2.

| Build | Seed 1 | Seed 2 | Former members, both seeds |
| --- | --- | --- | --- |
| Before | 10.1 | 7.8 | 11 to 16 |
| Queues shrink. With seed 2, the two frame buffers too | 6.8 | 6.4 | 9 to 19 |
| Queues shrink, and mimalloc without its 4 MiB pages | 6.5 | 6.0 | 8 to 12 |

Three alternating runs of `torvane.toml` for 5 s showed no cost beyond their spread. The new build also has the shared `prefetch_buckets`.

| Build | Ring member, cores | Leaf, cores | Agreed p99, ms | Steal time, cores |
| --- | --- | --- | --- | --- |
| Before | 0.850, 0.861, 0.852 | 0.032, 0.033, 0.034 | 23.4, 19.7, 18.8 | 0.74, 0.45, 0.09 |
| After | 0.865, 0.867, 0.821 | 0.032, 0.033, 0.037 | 23.8, 20.1, 14.3 | 0.71, 0.07, 0.01 |

The first run of the new build ended with a leaf whose peak RSS was 244 MiB, so a ring member was probably replaced during the setup. That was not examined.

## Former ring members

**Wrong guess:** that a quiet leaf allocates too rarely for mimalloc to return free pages. Returning them at once changed nothing, so the likely cause is that a few live blocks keep partly used pages resident.

| Option | Former members' anonymous memory, MiB | Result |
| --- | --- | --- |
| Default | 12 to 14 | |
| `MIMALLOC_PURGE_DELAY=0` | 14 to 15 | No gain |
| `MIMALLOC_GENERIC_COLLECT=1` | 10 to 15 | No clear gain |
| glibc's allocator | 13 to 22 | No gain, in a run with other faults |
| `CFLAGS=-DMI_ENABLE_LARGE_PAGES=0` | A third less, in the mixed runs above | Not adopted. It needs a flag in every build environment, and its cost on a busy member was not measured |

The memory is reused when the daemon becomes a member again, and any host must have room for that role.

## The growth that remained

The next two runs on 20 hosts still rose: in the second, the median RSS went from 17.0 to 20.3 MiB. These are the medians of its 158 long-lived daemons that were never sampled as ring members, in MiB:

| Minutes | 0-2.5 | 5-7.5 | 10-12.5 | 15-17.5 | 20-22.5 | 27.5-30 |
| --- | --- | --- | --- | --- | --- | --- |
| Anonymous | 9.0 | 9.9 | 10.5 | 11.2 | 11.1 | 11.4 |
| Client queues | 1.55 | 1.70 | 1.83 | 1.90 | 1.99 | 2.04 |
| Files | 6.2 | 6.2 | 6.2 | 6.3 | 6.3 | 6.3 |

heaptrack had shown only live allocations, and with another allocator. This time a temporary patch listed mimalloc's pages once per second with `mi_heap_visit_blocks`, and their resident parts with `mincore`.
`hosts.toml` ran on one machine for 70 s, with 400 daemons, 50,000 sends/s, 20 times the share of large messages, and 21 faults. The daemons used five variants, chosen by their index.
Means of about 64 leaves each in MiB, in the first and the last of eight intervals:

| Variant | Anonymous | Live blocks | Pages for blocks of 84 to 512 KiB | Outside any page in use |
| --- | --- | --- | --- | --- |
| mimalloc 3 | 6.2, 8.6 | 4.4, 4.8 | 0.4, 1.9 | 0.7, 0.9 |
| With `mi_collect(true)` each second | 5.6, 6.6 | 4.4, 4.9 | 0.2, 0.6 | 0.7, 0.7 |
| Without its 4 MiB pages | 5.8, 6.9 | 4.4, 4.9 | 0.2, 0.3 | 0.8, 0.9 |
| Both | 5.3, 6.1 | 4.3, 4.9 | 0.2, 0.3 | 0.7, 0.7 |
| mimalloc 2 | 6.2, 7.0 | 4.4, 4.8 | 0.2, 0.3 | 0.6, 0.6 |

So 2.0 of the 2.4 MiB were freed blocks. A buffer that doubles during a burst passes through many size classes, and their empty pages stay resident until the allocator collects, by default after 10,000 slow-path allocations.
The earlier dismissal of this cause was wrong. It rested on two options, which evidently do less than a forced collection.

mimalloc 2 needs only a Cargo feature, but three of its seven former ring members kept 40 to 43 MiB. With the collection, version 3 kept 16 to 31 MiB and version 2 kept 11 to 24.
The collection in version 3 was chosen, because it changes nothing on a ring member.

## The release of free pages

A daemon that is not a ring member calls `mi_collect(true)` every 5 s. The writer of a client queue frees its first 64 KiB, except the header's page, about once per minute if the queue is empty.
Neither adds an instruction to a delivery. In the same scenario, with half of the daemons on each build, the medians per 10 s were, in MiB:

| Part | Build | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Anonymous | Before | 6.2 | 8.1 | 8.1 | 9.2 | 8.9 | 8.8 | 8.5 |
| | After | 6.1 | 7.2 | 7.1 | 7.6 | 7.8 | 7.4 | 7.0 |
| Client queues | Before | 1.7 | 1.7 | 1.8 | 1.8 | 1.9 | 1.9 | 2.0 |
| | After | 1.7 | 1.7 | 1.8 | 1.8 | 1.9 | 1.8 | 1.1 |
| RSS | Before | 14.6 | 16.5 | 16.6 | 18.0 | 18.0 | 17.7 | 17.4 |
| | After | 14.5 | 15.7 | 15.6 | 16.7 | 16.8 | 15.9 | 14.9 |

With 55 daemons, whose clients join more large groups, the queues took 1.7 MiB after 15 minutes instead of 6.0. Former ring members there had 12 to 15 MiB of anonymous memory instead of 12 to 24.

| Cost | Before | After |
| --- | --- | --- |
| Leaf, cores, in that run | 0.0318 | 0.0322 |
| Leaf, cores, at 120,000 sends/s without faults. Both builds in one run, standard error 0.00005 | 0.02871 | 0.02896 |
| Ring member, cores, in two runs of `torvane.toml` for 5 s | 0.841, 0.831 | 0.826, 0.846 |
| Agreed p99 there, ms | 25.0, 28.5 | 20.1, 20.4 |

A leaf thus uses about 1% more CPU time. Whether the collection, the page faults after it or the code layout causes that was not examined. The p99 shows no gain: two earlier runs of the old build gave 17.7 and 27.4 ms.

`crates/cli/tests/allocator.rs` frees 17 MB of buffers. After the collection, 0.3 MB of that is resident. Without it, or with `mi_collect(false)`, all of it is. Each variant had the same result in 200 runs.
`crates/daemon/tests/memory_release.rs` checks that the call repeats, on the event loop's thread. No test checks that a ring member omits it.

The collection is not done in steps. In a test program, it took 8 µs with nothing to release, and 83 to 86 ms just after as many blocks had been freed as a full archive of 256 MiB has.
A former ring member could thus be silent for most of a `suspicion_timeout`, once. That was not reproduced in a daemon.

## Growth of the archive

The archive was one `VecDeque`, so each doubling copied all of its items in one call, even once they were released in steps. Each compaction filled a second one from empty.
In a test program with mimalloc and elements of 160 bytes, the doubling took 19 ms at 131,072 elements, 37 ms at 262,144 and 71 ms at 524,288. The default `retention_bytes` holds over 700,000 items with bodies of 200 bytes.
The archive now consists of chunks of 256 items. The effect on a running cluster was not measured.

The queue of items for active daemons still doubles. It is limited to about 96 MiB and keeps its capacity, so each doubling occurs once per membership.

## What still grows

[A later change](#idle-sessions-and-free-blocks) addresses the first two of the three sources in this section.

55 daemons ran for 30 minutes with both releases and the patch, which itself allocates once per second. Compared with `hosts.toml`, there were 5 times as many faults, and per daemon 4 times the membership churn and 7 times the reconnections.
These are the medians of the 23 long-lived leaves' minima per 200 s, and the minima of the two daemons that were ring members throughout, in MiB:

| Seconds | 0 | 200 | 400 | 600 | 800 | 1,000 | 1,200 | 1,400 | 1,600 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Leaf, anonymous | 5.6 | 6.8 | 7.4 | 7.7 | 7.9 | 8.0 | 8.2 | 8.3 | 8.4 |
| Leaf, live blocks | 4.0 | 4.4 | 4.6 | 4.7 | 4.8 | 5.0 | 5.0 | 5.0 | 5.0 |
| Leaf, client queues | 2.1 | 2.4 | 2.6 | 2.8 | 2.7 | 2.8 | 2.9 | 2.7 | 2.7 |
| Member, anonymous | 46, 46 | 56, 59 | 63, 63 | 64, 63 | 66, 64 | 68, 67 | 67, 66 | 72, 68 | 70, 68 |
| Member, live blocks | 35, 35 | 38, 39 | 40, 38 | 39, 39 | 38, 38 | 40, 41 | 41, 40 | 41, 42 | 40, 41 |

The live blocks and the queues stop growing. **The anonymous memory had not quite stopped:** a leaf still gained 0.1 MiB per 200 s at the end.

| Remaining growth | Size on a leaf | Bound |
| --- | --- | --- |
| Free blocks in pages that also hold a live one | From 1.0 to about 2.8 MiB | Each size class's peak use. Without the 4 MiB pages it would be a few tenths of a MiB less |
| Encryption sessions of restarted hosts, identified by their size classes of 3, 6, 8 and 12 KiB | About 0.5 MiB | 12 KiB per host: 4.7 MiB with 400 hosts |
| Other live blocks, probably the capacity of member lists and byte queues | About 0.5 MiB | Twice the longest list; 64 KiB per idle queue |

This run shows memory only. It was stopped 14 times, for up to 108 s, while other measurements used the machine, and its drain fell into a stop. Its check therefore failed, with 16,729 reports.
Those of disconnects and losses all fell at the end of a stop, where overdue kills were applied outside their recorded times, and those of gaps and removals at the run's last positions.
Two uninterrupted runs of 8 and 15 minutes, with 209 and 274 faults, had no violation.

## Idle sessions and free blocks

In the next run on 20 hosts, the long-lived daemons' median RSS per 5 minutes was 15.6, 16.1, 16.1, 16.4, 16.5 and 16.9 MiB.

**Wrong guess:** that each restarted host leaves 6 to 12 KiB of encryption sessions on every leaf, which would be the whole rise.
For the 160 long-lived daemons that were never members, the change of the mean RSS per minute has a correlation of 0.10 with the number of restarts, of which there were 394.
That test is weak, because the mean varies by up to 1.3 MiB between minutes. But a restarted daemon probes only the first hosts by name and one random host per round, and usually finds the ring at once.
The second host by name gained 1.4 MiB between the second and the last interval, about twice as much as a typical leaf. The records have only the RSS, so the rest was measured locally.

A temporary patch logged the live and resident bytes of each size class, and on some daemons the live bytes of each allocation site. Means of 207 leaves in an [overloaded run](#reports-of-the-local-runs) of 400 daemons, in KiB:

| Part | Minute 1 | Minute 4 | Minute 8 |
| --- | --- | --- | --- |
| Anonymous | 8,005 | 9,424 | 10,311 |
| Resident minus live bytes of the pages in use | 623 | 1,801 | 2,264 |
| Encryption sessions, at 3 KiB each | 765 | 1,179 | 1,665 |
| Receive slots of `recvmmsg` | 2,056 | 2,056 | 2,056 |

Sessions accumulate when daemons search or are suspended for long: the cold start alone, which took 6.5 s there, left 254. Most of the free bytes were in blocks of 14 to 192 KiB, the sizes of member lists and byte queues.

| Option | Result |
| --- | --- |
| [Compact idle sessions](datagram-encryption.md#idle-sessions) | Adopted |
| Every 5 s, a leaf allocates its free blocks of 10 KiB or more, calls `MADV_DONTNEED` on them and frees them | Adopted |
| `MADV_DONTNEED` without allocating the blocks | Not built: it depends on what mimalloc stores in a free block |
| `MADV_DONTNEED` in each large deallocation | Not built: a system call during deliveries |
| Release the receive slots | Not built: it would save up to 2 MiB, but they do not grow |
| Shrink member lists | Not built: they gained only 42 KiB in the run below |

The comparison ran for 30 minutes on one machine, with 160 daemons of 150 clients, 5,000 sends/s, a `churn_rate` of 500 and 271 faults with 816 restarts. The faults were those of `hosts.toml` at intervals of 5 to 9 s,
with 4 times the kills of hosts, and with `stop` as the only one that selects ring members. The daemons used different builds, chosen by their index. Medians of the long-lived leaves per 5 minutes, in MiB:

| Part | Build | Leaves | 1 | 2 | 3 | 4 | 5 | 6 | Cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Anonymous | Before | 19 | 5.52 | 5.85 | 6.07 | 6.26 | 6.38 | 6.52 | 0.0209 |
| | Idle sessions | 11 | 5.52 | 5.89 | 5.97 | 6.18 | 6.31 | 6.34 | 0.0210 |
| | Idle sessions and free blocks | 17 | 5.06 | 5.22 | 5.28 | 5.30 | 5.35 | 5.38 | 0.0207 |
| RSS | Before | | 13.42 | 13.64 | 13.84 | 14.01 | 14.14 | 14.44 | |
| | Idle sessions | | 13.32 | 13.66 | 13.84 | 14.02 | 14.11 | 14.11 | |
| | Idle sessions and free blocks | | 12.90 | 12.96 | 13.06 | 13.03 | 13.10 | 13.13 | |

So at the end the free blocks account for about 1.0 MiB and the sessions for 0.2. The CPU times have standard errors of 0.0001 to 0.0003. A leaf has 7 page faults per second instead of 2.
The release of typically 16 blocks took a median of 0.4 ms, with a p99 of 11 ms and a maximum of 50 ms. Those are wall times at a load average of about 100 on 32 cores, so they include preemption. The effect on delivery latency was not measured.

That run is too small to show the gain of the sessions clearly. Another had 400 daemons of 5 clients for 4 minutes, with 800 restarts and 800 suspensions by `drop_inbound`. Anonymous memory per 40 s:

| Build | Leaves | 1 | 2 | 3 | 4 | 5 | 6 | Cores, standard error 0.00004 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 95 | 3.98 | 4.01 | 4.03 | 4.06 | 4.10 | 4.14 | 0.00266 |
| Idle sessions | 96 | 3.88 | 3.89 | 3.88 | 3.90 | 3.90 | 3.91 | 0.00275 |

Both runs preceded the correction of the error code for a replay in an idle session.

**A leaf is still not exactly flat.** At the end it gained 0.03 MiB per 5 minutes instead of 0.14. No allocation site gained more than 45 KiB in the whole run. The largest gains were those of the send buffer and the member lists, and both had stopped.
Free blocks under 10 KiB stay resident. A ring member makes neither release, and the run on 20 hosts was not repeated.

`crates/cli/tests/allocator.rs` frees 5 MB in partly used pages. Without the release of free blocks, none of it returned in 100 runs. `crates/daemon/tests/memory_release.rs` fails without the periodic compaction.

### Where the growth ends

`small-hosts.toml` ran for 90 minutes on one machine with e1f78ac: seed 850, 60 daemons, 16,800 sends/s and 428 faults. The sizes are in MiB.

| Minutes | 0-15 | 15-30 | 30-45 | 45-60 | 60-75 | 75-90 |
| --- | --- | --- | --- | --- | --- | --- |
| Median RSS of all daemons | 14.8 | 16.7 | 17.0 | 17.1 | 17.1 | 17.1 |
| Of the 14 longest-lived processes | 15.5 | 16.5 | 16.6 | 16.8 | 16.9 | 16.8 |
| Highest RSS | 73 | 71 | 61 | 68 | 73 | 68 |

Memory thus levels off within an hour. The median descriptor count stayed at 423, and the highest was 424.
The run had 4 to 6 cores, beside other work. Its only reports were 3 of `HealthyIsActive`: at two instants, leaves were suspended as silent for 0.14 and 0.7 s. Their cause was not found.

### Reports of the local runs

Other work saturated the machine, so these runs say little about liveness. None had a report of order or integrity.

| Run | Reports |
| --- | --- |
| The comparison of 30 minutes | 3 of `HealthyIsActive` |
| The comparison of 4 minutes | None |
| A trial with 100 daemons, 50 s | 30 of `HealthyIsActive`, 1 of `PauseIsContained` |
| A trial with 400 daemons, 25 s, before the changes | 1 of `HealthyIsActive`, and 48,022 of `Drain`, for which it allowed only 3 s |
| 400 daemons and 60,000 clients on 8 shared cores, 8 minutes, before the changes | 630,808 |

The last one was too large for its cores. The median latency reached 55 s, the cluster went through 4 generations, and it had not recovered by the end of the drain. Its reports of gaps and losses were:

- 508 of `NoGap`. In each, the missing position follows the connection's last one, and was delivered elsewhere only after the drain's deadline, while the agents were exiting.
- 184 of `NoLoss` for sends of the last generation that were still undelivered at that exit.
- 1 of `NoLoss` for a client that closed without a flush while its daemon was suspended. The ring removed that daemon 5 s later, which discards its unordered sends. The check excuses that only after an injected fault.
