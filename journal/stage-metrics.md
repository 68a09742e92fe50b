# Metrics of the data path

## Problem

Finding the limits on 400 hosts needed a temporary patch with about 40 sums. They had only means and maxima, and neither an operator nor the benchmark could see where a message waits.

## Options

| Option | Result |
| --- | --- |
| Timestamps in sampled messages | Rejected. They change the encodings, and hosts' clocks differ |
| A time for each queued message | Rejected. It adds work and memory to every message |
| One outstanding sample for each queue | Rejected. A stalled queue would give one sample and a fast one hundreds, which hides the tail |
| Observe two counters of each queue in each poll, and mark one value every 10 ms | Chosen. Every queue already has such counters: offsets, positions or batch numbers. The time is that of the poll |

Each sampler only reads, and requests no wake-up, so no simulation changes its course. A batch's kind comes from the header of its first datagram, in the `Output`, so a new sender is counted without a hook.

One clock cannot see a one-way delay. `to_upstream` and `stream` therefore end at the acknowledgement, and the stages add up to more than the latency there.

## Cost

In a profile of the [host model](host-model.md) at 60,000 sends/s, the samplers' own functions take 0.7%, and all histograms 0.6%, which includes the model's sample for each delivery. Inlined parts are not in those figures.
Real daemons were not timed with and without them.
