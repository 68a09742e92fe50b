# The transport for bulk data

## Problem

With followers, a replica exchanges small batches with about 100 others. Its CPU time and its packets limit the throughput. The candidates were the present channel,
`quinn-proto`, and kernel TCP with TLS.

## Method

One program, outside the repository, runs each transport in the same event loop: two threads with `epoll`, in a network namespace with an MTU of 1,500. All use AES-256-GCM from `ring`.

| Transport | Configuration |
| --- | --- |
| Channel | The sources of `channel/` and `envelope/` at 4065085. Links have a `pacing_us` of 8,000, and the stream has 0 |
| QUIC | `quinn-proto` 0.11.19 with one stream per peer and direction, Cubic, and an initial MTU of 1,472 |
| QUIC, tuned | Also one acknowledgement per 12 packets or 10 ms, and an initial window of 64 KiB |
| TCP | `rustls` 0.23 with TLS 1.3, `TCP_NODELAY`, and Cubic or BBR. This kernel has no kTLS |

The channel and QUIC share `quinn-udp` for GSO, GRO and `recvmmsg`, with one system call for each sent batch. The daemon's `sendmmsg` needs fewer.

- *Replica:* each thread sends 2 to 10 KB to each of 100 peers every 8 ms, so 12,500 batches/s and 600 Mbit/s each way. All peers are the other thread.
- *Leaf:* one thread sends 5 to 30 KB every 1 to 3 ms.
- *CPU time* is that of both threads on loopback, divided by the batches: sending, receiving and acknowledging one. It includes the kernel's network processing. Loopback does not segment a GSO batch.
- *Packets and delay* come from a second setup, in which a third thread relays every packet through a TUN device, with a delay of about 1.2 ms and independent loss. The replica has 24 peers there, so that the relay keeps up.

The machine was a shared 32-vCPU AMD EPYC virtual machine with a load average of 25 to 50. Transports alternated. Compare the rows with each other: the absolute times are those of a busy host.

## CPU time and packets

The median and range of three runs of 4 s. Packets include acknowledgements, and overhead is the bytes of IP packets beyond the payload.

| Replica, 6 KB on average | µs per batch | ns per byte | GSO sends per batch | Packets per batch | Overhead |
| --- | --- | --- | --- | --- | --- |
| **Channel** | **31** (27 to 34) | **5.2** | **1.0** | 4.9 | 11% |
| QUIC | 55 (49 to 56) | 9.1 | 1.9 | 5.6 | 5.6% |
| QUIC, tuned | 49 (47 to 50) | 8.2 | 1.1 | 4.7 | 4.9% |
| TCP, Cubic | 39 (32 to 40) | 6.5 | 1.9 | 5.7 | 5.4% |

| Leaf, 17.5 KB on average | µs per batch | ns per byte | Wake-ups per batch | Packets per batch | Overhead |
| --- | --- | --- | --- | --- | --- |
| Channel | 381 (205 to 415) | 22 | 3.0 | 14.3 | 11% |
| QUIC | 429 (296 to 456) | 24 | 3.0 | 14.0 | 4.8% |
| QUIC, tuned | 419 (214 to 431) | 24 | 2.7 | 13.3 | 4.6% |
| **TCP, Cubic** | **258** (167 to 266) | **15** | **2.0** | 14.7 | 4.7% |

A leaf's batch costs mostly wake-ups of idle threads. TCP has one less, because the kernel handles the acknowledgement. A busy upstream is awake anyway.

## Delay

The p99 from queueing a batch until its last byte is read, in ms, for each run of 10 to 15 s. The median of an undisturbed run is 1.5 ms. This is wall time, so the runs without loss show the machine's noise.

| Transport | Replica, 0.1% loss | Replica, no loss | Leaf, 0.1% loss | Leaf, no loss |
| --- | --- | --- | --- | --- |
| Channel | 13, 8, 12 | 10, 37 | **11, 6, 6** | 7, 8 |
| QUIC | 30, 9, 7 | 19, 19 | 19, 9, 47 | 8, 9 |
| QUIC, tuned | 12, 6, 8 | 12, 11 | 186, 21, 58 | 8, 8 |
| TCP, Cubic | 2,423, 12, 70 | 4,005, 15 | 316, 34, 275 | 7, 6 |
| TCP, BBR | 20, 7, 12 | 21, 9 | 90, 73, 63 | 71, 6 |

- The replica's figures do not separate the transports. The loss hits 0.5% of its batches, which is below the p99. The two runs with seconds of delay probably overloaded the relay, whose thread also runs TCP's receive path.
- The leaf's do. Its 70 Mbit/s at a round trip of 2.4 ms are near what a controller that reacts to each loss can carry at 0.1%, so Cubic builds a queue. The channel ignores scattered loss.
  BBR had such a tail in one run without loss too, which would fit its periodic probe of the round trip. That was not confirmed.

## Recommendation

Keep the channel. On the traffic that limits throughput, `quinn-proto` takes 1.6 to 1.8 times its CPU time, and TCP 1.25 times. It is the only one that kept the leaf's p99 under loss.
TCP is cheaper for a leaf, but the simulator could not run it.

What the others do better is worth taking:

- The channel's header and envelope cost 6% more bytes than theirs, because every datagram repeats the watermark and the channel's identity.
- The channel has no pacing, no path MTU discovery, and no controller that reacts to delay. QUIC has the first two.

Not measured: a full or slow link, where congestion control matters most; `quinn-proto` with BBR; a real network card or a virtual host's.
