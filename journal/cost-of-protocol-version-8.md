# The cost of the fixes in protocol version 8

## Problem

The fixes of version 7 cost a third of the rate with followers, and that was found only afterwards. Those of version 8 touch the normal path too: a mark in each channel header, one congestion window
for all unanswered datagrams, spread roles, and the samplers of the stage metrics.

## Method

`ordercast bench workloads/torvane.toml` on one virtual machine of 32 cores, with 400 daemons and the checker on. 3ef1fb0 and the new commit alternate. Each cell has the p99 of three runs, in ms. No run had a violation or a refusal.
The changes were not timed one by one.

| Commit, run length | Sends/s, replicas | Agreed: 3ef1fb0 | New | Safe: 3ef1fb0 | New |
| --- | --- | --- | --- | --- | --- |
| 76eff43, 10 s, different seeds | 150,000, 9 | 144, 19, 17 | 25, 21, 21 | 237, 36, 31 | 47, 39, 40 |
| | 60,000, 75 | 106, 81, 69 | 96, 81, 87 | 229, 152, 166 | 180, 151, 154 |
| 6d94784, 15 s, the same seeds | 150,000, 9 | 46, 31, 45 | 37, 21, 57 | 106, 70, 99 | 67, 40, 123 |
| | 60,000, 75 | 177, 95, 258 | 95, 82, 144 | 397, 221, 510 | 177, 155, 289 |

## Result

No difference exceeds the noise. The figures follow the time for which the machine's cores waited for their host, which was 1 to 83 s for a pair of runs.
The first series suggested a loss of 15% without followers, but the new commit's runs had waited longer. In the second, the pair with equal waits had the same median, 11.5 and 11.8 ms, and 22.0 and 22.3 cores.

With followers, the second series had 0, 7 and 8 suspensions without a fault before, and 0, 0 and 1 after. The busiest follower sent 7,000 to 9,400 batches/s.
