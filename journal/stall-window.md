# A stream's window covers a stall of its leaf

## Problem

With the [offers](safe-offers.md), the slowest safe rounds on 100 real hosts waited for leaves whose hosts stalled for 50 to 150 ms, often several times in a row. In the slowest 2% of an undisturbed run, the payload spent 73 of 175 ms unsent at the upstream.

A stream's congestion window started at 64 KiB, grew only once it was full, and was at most 256 KiB after a late acknowledgement. That is 14 to 55 ms of a leaf's 38 Mbit/s. After a longer stall the leaf got one window, and the rest needed further round trips, each of which could meet the next stall.

## Options

| Option | Result |
| --- | --- |
| A large constant window, as for feeds | Not tried. A full link would keep a queue of 1 MiB, which is 0.5 s at 16 Mbit/s |
| Offers with payloads that do not wait for a receipt | Not tried. They would have no congestion control, and help no agreed message |
| **A least window of what the path has carried in 200 ms** | Kept. Only prompt acknowledgements renew it, so a full link loses it after 1 s. A large loss or a slow link ends it at once |
| The same for feeds | No gain, in the last column below |

The model is `bursts` with 100 hosts and 60,000 sends/s for 6 s, with `cpu.wake_up_stall_us=10000` and `cpu.max_wake_up_stall_probability=0.1` for stalls of that length. Each cell has the agreed and the safe p99 in ms. The medians did not change.

| Seed | Before | Streams | Streams and feeds |
| --- | --- | --- | --- |
| 801 | 165, 294 | 137, 233 | 150, 266 |
| 802 | 196, 306 | 156, 266 | 167, 267 |

In `stalling_leaves::repeated_stalls_do_not_add_up`, a leaf stalls for 70 ms at a time. Its messages waited up to 241 ms, and now under 95.

**Cost.** If a busy leaf's link suddenly slows down, up to 200 ms of its former traffic, at most 1 MiB, can queue there before the sender notices. That was 64 to 256 KiB. No format changes, so it also applies at protocol version 8.
