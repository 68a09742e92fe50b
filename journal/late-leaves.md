# Late leaves

## Problem

Four rules suspended a leaf: silent, stalled, lossy and lagging. Allowances for bursts, queueing, new paths, a lossy upstream and a recent failure each applied to some of them.
None noticed a leaf with a CPU quota of 25% or a delay of 80 ms, although every safe message waits for it.

## Options

| Measure | Assessment |
| --- | --- |
| A moving average of the lag | Not built. By calculation, a quota of 25% and one harmless stall of 350 ms reach the same value |
| A leaky bucket of late time | Not built. A lossy leaf and a noisy host would fill it at similar rates |
| An uninterrupted period in which some acknowledgement is late relative to the others | Chosen. A single stall never completes one |

| Margin | Result in the simulator |
| --- | --- |
| 20 ms | A leaf with 15% loss was never suspended, and raised the others' p99 from 17 to 90 ms at a round trip of 2.4 ms |
| 10 ms | It was suspended after 0.7 to over 2 s. A leaf with 10 ms per iteration never resumed |
| 25 ms, and 5 ms after a loss | Chosen. Quotas of 25% and 10%, 80 ms of delay, reordering, 15% loss and a full uplink are suspended once, after 0.67 to 0.76 s |

On a round trip of 0.4 ms, a leaf with 15% loss raised the p99 from 3.5 to 10 ms. That case was not run with the final margins.

Existing tests found the cases in which a suspension must wait for a lag of 8 silence limits: an upstream whose own link overflows, and a stopping daemon with a backlog.
A leaf that receives a flood is not late, because its transfer time does not count. Two allowances remain, for a new path and for a leaf that is heard while its upstream sends bursts. Tests of incidents on real hosts require both.

## Stalls of one host

Slow virtual hosts were suspended as silent about once a minute. A limit from the longest stall in the whole cluster would slow every failover, so each daemon's own longest stall raises only its own limit.
That has been tested only in the simulator. A first stall above the limit still causes a suspension.
