# One thread or two on a ring member

## Problem

At the main job's load a ring member's thread is 85% busy, so the token usually waits for the current iteration. About 40% of that time is `sendmmsg`, mostly to wake the receivers.
The highest rate was about 200,000 sends/s, against a target of 300,000.

All figures are from a 32-vCPU virtual machine whose host had other tenants. On one day, one binary's highest rate ranged from 147,000 to 225,000 sends/s, and 1% of steal time was enough to triple the p99.
Three methods cope with that:

- **Mixed cluster.** Daemons of one run use different builds, chosen by their index. The mean CPU time of 55 leaves has a standard error of 0.5%.
- **Time slices.** All daemons read their settings from shared memory, and a script changes them every second, in random order.
- Alternating runs, with the steal time beside each.

## First attempt: a send thread

The commit "Try a send thread on ring members" hands each iteration's sealed datagrams to a second thread, and sends only the token and its first entry directly. Single runs:

| Workload | Threads | Cores per member | Rotation p50 | Agreed p99 | Sends/s |
| --- | --- | --- | --- | --- | --- |
| `torvane-light.toml` | One | 0.84 | 1.16 ms | 3.6 ms | All |
| | Two | 1.05 | 1.07 ms | 7.1 ms | All |
| `torvane.toml`, on a disturbed host | One | 0.73 | 5.3 ms | Not held | 115,000 |
| | Two | 0.82 | 5.6 ms | Not held | 125,000 |

Waking the second thread costs as much as waking a leaf. At light load the token thread then ran more iterations and produced more, smaller batches.

## Second attempt: a fan-out thread

Entries and the token stay on the event loop. The thread seals and sends stream batches from a minimum size, under its own encryption session. `torvane.toml` offered 300,000 sends/s for 4 s:

| Batches full at | Longest interval | Window | Threads | Accepted sends/s | Agreed p99, ms |
| --- | --- | --- | --- | --- | --- |
| 60 KB | 12.5 ms | 1 MiB | One | 225,000; 161,000 with steal time | |
| | | | Two | 221,000 | |
| 400 KB | 20 ms | 1 MiB | One | 192,000 with steal time | |
| | | | Two | All; 172,000 with steal time | 247 |
| 400 KB | 20 ms | 2.5 MiB | One | 290,000 | |
| | | | Two | All, twice | 124 and 56 |

**Wrong guess:** after the first two rows, that the machine was the limit and a thread could not help. Three limits lay within 20% of each other, so removing any one alone showed nothing.
A leaf's batch was full after 7 ms, which kept the leaves' wake-ups high. With longer batches a rotation took 6 ms and filled the window. With a larger window, the single thread applied late.

On a second, heavily disturbed machine, three alternating runs with the first row's settings accepted 69,000, 133,000 and 138,000 sends/s with one thread, and 136,000, 187,000 and 157,000 with two.

At 150,000 sends/s, a thread for batches from 8 KB changed the p99 by less than the noise (47 against 48 ms in time slices, on a disturbed host), and raised a member from 0.80 to 0.98 cores.
The event loop does not get less busy: it fills the freed time with more token visits.

| Variant | Result |
| --- | --- |
| Keeping the thread off the event loop's CPU with `sched_setaffinity` | 285,000 sends/s against all 300,000. The two threads were not sharing a CPU, as had been suspected |
| Streams that refer to item bodies in the log, so that a byte is copied once instead of three times ("Try stream queues that refer to item bodies") | In a mixed cluster, 0.77 cores against 0.74 with one thread, and 0.665 against 0.686 on the event loop with two. With 3% of the payloads near 1 MB, p99 34 ms against 25 to 27. Offered 380,000 sends/s, time slices accepted 305,000 with it and 310,000 without, although the copies are 16% of the event loop's profile. So at that rate the machine is the limit, with 26 cores busy |
| The sequencer on the second thread | Not built. Each token visit reads the streams' state, so the threads would share it |

**Chosen: a fan-out thread for batches from 32 KiB.** The main job's batches are about 20 KB, so it costs no CPU time there, and starts when the load or the payloads make batches large.
The event loop still bounds its work per iteration to 256 KiB of applied entries and 6 batches. With 64 KiB and 2 or 3, the p99 was 43 against 48 ms in one set of time slices, and 50 against 37 in another.
