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

## Clearing the state

A second reading found that the first version of the chosen rule stuck under random loss, because only a round-trip sample cleared it. A prompt request for the timed batch now does too,
and the rule applies only after a first sample. The overload figures are unchanged. Each run has one impaired leaf, and the times are the median and the maximum, in ms.

| Case | Before | First version | Now |
| --- | --- | --- | --- |
| 15% loss, round trip of 2 ms: longest wait | 125, 205 | 322, 1,241 | 131, 281 |
| 15% loss, round trip of 20 ms: inactive after a partition of 0.5 s | 640, 1,050 | 840, 1,670 | 640, 1,050 |
| The same at 40 ms | 705, 1,020 | 995, 3,960 | **895, 2,960** |
| 15% loss, and a round trip that has risen from 2 to 22 ms: longest wait | 206, 298 | 301, 431 | **Not addressed** |

With that change, `degraded_host_cannot_blame_healthy_ones` failed: a safe message waited 1,017 ms, above its limit of 1 s. So did 6 of 192 runs with further seeds, and 2 on the earlier code, with up to 1,453 ms.
A member with 80% loss first took 0.2 to 0.8 s to leave the ring, and then got a leaf's whole burst allowance. For 1 s after a failure has moved it, a daemon that alone lags and loses datagrams now gets none.
2 of the 192 runs still take 1,037 ms, and for a member with 80% loss the median fell from 750-810 to 540-660.
That version also suspended healthy leaves of a crashed member whose data was 430 ms late, so the daemon must now have failed itself.
Without that condition, the schedule of `leaf_of_a_crashed_member_stays_active_while_its_data_is_late_during_the_replacement` fails in all 128 seeds, and with it in none.

`lossy_leaf_catches_up_after_a_brief_pause` tests the clearing. A message waits 300 ms or more in 189 of 200 seeds without it, and still in 3 with it, so the test limits the median of five seeds.
That test passes without the condition of a first sample.

## What remains

With an `mtu` above 16 KiB, a queueing path that loses only datagrams above that size is still not noticed, probably because the least congestion window keeps the segments below it.

With 29 or 44 leaves, the overload leaves a backlog of 10 s or more, and nearly every run suspends some healthy leaves as lagging. That was so before with 44, and 29 was not run then. None of these runs lost a message or a connection.

**Superseded.** The repetition interval and the short probes gave way to the marks of [994](bug-994-slow-uplink-with-small-messages-or-stop.md#one-window-for-all-unanswered-datagrams).
