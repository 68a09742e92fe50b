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
| The receive slots of `recvmmsg` | By reading: a burst touches further pages of one allocation | 2 MiB | Kept |
| The first 64 KiB of each client queue, which are never released | The table above. A backlog touches further pages | 128 KiB per client | Kept: a page fault would cost more than a delivery |
| Encryption sessions with their replay windows | A suspended or restarted daemon asks random hosts. With 400 daemons, six leaves gained 8 to 34 KiB during 14 faults | 4 sessions of about 2.6 KiB per host | Kept: they detect replays |
| A former member's heap | 9 to 19 MiB resident with mimalloc, against 4 to 5 MiB live, as in a leaf. On the 20 hosts, their RSS stayed at 30 to 57 MiB | The member's peak | Kept, see below |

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
