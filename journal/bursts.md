# Bursts and the lower send buffer limit

## Problem

The limit fell to a 32nd of the buffer once a request was 0.3 s old, with a second rule for backlogs that drain. `torvane-burst.toml` offers 375,000 sends/s for 3 s, and one machine orders
about 215,000. The excess is 1.2 MB per daemon, which fits the buffers of 4 MiB, but 38 to 52% of the burst was refused.

## Options

In its first seconds a burst cannot be told from a lasting overload, so the choice is only how long a backlog may get. The runs are single, on 32 cores without other work.

| Lower limit from an age of | Refused, of 1,125,000 sends in the burst | Longest p99, s | p99 normal after the burst's end, s |
| --- | --- | --- | --- |
| 0.3 s, with the rule for draining | 424,000, and 582,000 with steal time | | 1 to 3 |
| 3 s | 0 and 79,000 | 2.8 and 3.5 | 7, and over 8 |
| 5 s (chosen) | 0, and 0 with 1.2 cores of steal time | 2.6 and 4.5 | 6, and over 11 |
| Never | Not built. A lasting overload would keep 7.5 s of backlog on one machine, and minutes on slow links | | |

**Wrong guess:** that 3 s would suffice, because the burst is no longer. The backlog is oldest 3 s after the burst, when its last requests are ordered, and the refusals hit the usual load.

The recovery depends only on the capacity C: it takes 3 s × (375,000 - C) / (C - 150,000), so 5 s need 234,000 sends/s.
With 18 replicas and two thirds of the rates, refusals fell from 207,000 to 0, and the p99 was normal after 4 s.
The cost is a lasting overload, in which accepted sends now wait over 5 s instead of about 0.9 s.
