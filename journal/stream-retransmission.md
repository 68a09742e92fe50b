# Retransmissions on a queueing path

## Problem

An independent reading of the [2 KiB probes](lossy-members.md#beside-a-full-link) found two defects, and confirmed both in the simulator.

1. **Retransmissions kept a link full after the load had ended,** until healthy leaves were removed. A request for missing ranges discards the timed batch. If a queue fills suddenly and drops part of
   every batch, a stream therefore gets no round-trip sample. It did not count as queueing, and sent its whole gap again every 20 ms.
2. **Short probes hid a path that loses full segments.** On a queueing path, each 2 KiB probe counted as progress, so the leaf kept its upstream and refused sends for the whole run of 8 s.

## Method

*Overload* is one member with a link of 120 Mbit/s and a queue of 70 ms, offered several times what it carries for 2 s: with 16 leaves and datagrams of 60,000 bytes, or with 44 leaves and 8,900.
Its figure is the median of dropped bytes per sent byte. *Loss* is the time until a member that loses half of what it sends has left a ring of nine, in 32 runs. Its test allows 1 s.

## Options

Each option but the first two repeats a gap at most once per round trip or per half of the time without progress, and at least every 50 ms. Without progress, it repeats one full segment.

| Option | 16 leaves: runs with a suspension | Dropped | 44 leaves: dropped | Loss: longest, ms |
| --- | --- | --- | --- | --- |
| Before | 13 of 320, and 2 more with disconnects | 0.60 | 1.74 | 758 |
| Three short probes, then full ones | 17 of 600 | | | |
| 40 ms without progress counts as queueing | 0 of 96 | 0.59 | 1.00 | |
| The same, and each such repetition halves the congestion window | 0 of 320 | 0.35 | 0.52 | **1,321**, with 18 runs over 1 s |
| The same, with 100 ms | 1 of 160 | 0.49 | 0.93 | **1,321** |
| The same, and a prompt acknowledgement of a repetition ends the state | 10 of 160 | 0.52 | 0.95 | 858 |
| 200 ms counts as queueing, and the window halves from 40 ms | 1 of 160 | 0.37 | 1.50 | 758 |
| **Chosen:** a request that comes 25 ms late counts as queueing, and the window halves from 40 ms | 0 of 640 | 0.34 | 0.51 | 758 |

The wrong guess was that a lack of progress shows a queue. Heavy random loss stalls a stream too, and needs the opposite reaction. Only the delay tells them apart, and the first request for a batch measures it.

The interval matters: without it, a variant of the fourth row had suspensions in 9 of 96 runs instead of none. Restarting the probe timer at each request, and shortening every second probe, changed the dropped bytes by a tenth at most.
A least window of 4 KiB instead of 16 gave 0.31 instead of 0.41 with 44 leaves. It was not adopted, because its cost under loss was not measured.

The probe after a timeout stays short. It repeats the last bytes in flight, so it cannot fill a gap piece by piece.

## What remains

With 29 or 44 leaves, the overload leaves a backlog of 10 s or more, and nearly every run suspends some healthy leaves as lagging. That was so before with 44, and 29 was not run then. None of these runs lost a message or a connection.
