# Cache and TLB misses

## Problem

A profile of `torvane.toml` had no hot loop, only first accesses. In a virtual machine a TLB miss walks two page tables, and a leaf finds both cold at every wake-up.
At 1 million deliveries/s and 100,000 sends/s:

| Access | Cores | Per access |
| --- | --- | --- |
| The write to a client's eventfd: five dependent kernel objects | 1.9 | 1.9 us |
| A client's queue header, in `deliver_frame` | 0.90 | 0.9 us |
| A leaf's group lookup | 0.38 | 0.4 us |
| The sequencer's group lookup, on 9 members | 0.54 | 0.6 us |
| The first instructions of libc's `ppoll`, `clock_gettime` and `write` | 0.5 | 1 to 2 us each |

## Tried

| Change | Effect by itself | Kept |
| --- | --- | --- |
| A leaf looks up a batch's groups, connections and queue headers in three tight passes before it delivers | Those accesses fell from 1.3 to about 0.55 us per delivery | Yes |
| The sequencer looks up an entry's groups before it applies it, and routing skips UTF-8 validation | From 0.85 to about 0.7 us per record. Less than hoped: parsing the cold entry is itself a chain of misses | Yes |
| System calls and the clock through rustix instead of libc | Not measured alone. The libc rows above disappear from the profile | Yes |
| mimalloc, and entries allocated at their final size | The allocator fell from 0.24 to 0.05 cores on the ring. A leaf grew from 10.5 to 14 MiB | Yes |
| Transparent huge pages everywhere | No less CPU on leaves, 40 MiB per leaf, and stalls of 0.5 s from first touches | No |
| Huge pages on ring members only | Highest rate 163,000/s, against 166,000/s without | No |
| Never returning freed memory | 156,000/s, and 30 to 100 MiB more per member | No |
| Fat LTO with one codegen unit | 167,000/s against 156,000/s, within the spread of those runs. The build takes 117 s instead of 33 | No |

The rates are single 3 s runs. The eventfd write is the largest item, and cannot be shared while each client has its own wake-up descriptor.

## Builds, compared within one run

Leaves of one `torvane.toml` run used different builds (`ring-member-threads.md` has the method). Cores per leaf, each the mean of 55 leaves with a standard error of 0.0002:

| Build | First run | Second run |
| --- | --- | --- |
| As released: thin LTO, mimalloc | 0.0358 | 0.0352 |
| glibc's allocator | 0.0362 | 0.0358 |
| Fat LTO with one codegen unit | 0.0355 | |
| Huge pages for heap and code | | 0.0339, with twice the memory |
| Fat LTO, linked statically at a fixed address | 0.0336 | 0.0328 |
| The same with huge pages for the heap | | 0.0317 |

The guess was that page walks are half of a wake-up. Removing most of them gains 10%. None was adopted: a static glibc cannot load the name service's modules, and a fixed address gives up ASLR.

Two further changes were read from profiles only. The sequencer's prefetch now finds the buckets from the table's control bytes and then reads them in a loop without branches, which took its lookups and
parsing from 0.60 to 0.55 cores on the ring. Full datagrams hold whole AES blocks, which spares the cipher its path for a partial block.

## The clients' side of a leaf

At 1.46 million deliveries/s, the 391 leaves used 12.1 cores at 72,000 iterations/s, and 13.4 at 120,000 after the changes below. The batch interval adapts to the CPU that is free, so a saving becomes lower latency
and not a lower total. The eventfd write took about 2.7 cores in both. Each row compares the samples of its own functions in those two profiles, which is the only measure of a change alone.

| Change | Cores before | After |
| --- | --- | --- |
| The event loop has its own descriptor table (`unshare`), so a system call takes no reference to its file | 0.90 | 0.83, with two thirds more iterations. The miss on the file remains |
| A request's connection and queue are prefetched at its epoll event | 0.33 | 0.30 |
| A confirmation prefetches the request queue's header for the flush | 0.24 | 0.22 |
| A group's bucket fills one cache line, and the prefetch finds it from the control bytes. A safe release finds its payload without a binary search. The profile does not separate the two | 0.63 | 0.48 |

With `stream_batch_spacing_us = 200`, which fixes the iterations at 46,000/s, two alternating runs of 4 s gave 9.47 and 9.20 cores before all five changes, and 8.20 and 8.98 after. The gain is thus between 2 and 13%.
At that spacing a leaf uses 0.023 cores and the agreed p99 is 20 ms, so the batch interval decides a leaf's cost more than any of these.

The private descriptor table had a larger effect elsewhere. While 10,000 clients connected, an unrelated client's longest round trip fell from 53-67 ms to 1-3 ms. The likely cause is that a shared table waits for an RCU grace period each time it doubles.
