# The extra replica gets each batch together with the backups

## Problem

Since [bug 104](bug-104-holder-group-crash.md), a payload has a copy outside its holders before it has a position. The first fix waited until the recipients' upstreams had acknowledged their pushes.
That is a second round trip in series, and an acknowledgement of every batch of pushes. On 400 hosts at 60,000 sends/s, this stage took 15 of the median's 74 ms,
and bare acknowledgements were 1,800 of a follower's 8,200 batches/s. The pushes also could not use long batches, because each message waited for them.

## Designs

| Design | The copy outside the holders | A descriptor waits for |
| --- | --- | --- |
| Wait for pushes | A recipient's upstream, and an extra replica only if that is late or is a holder | 4 backups, and then about 13 replicas for each of the 5 holders |
| **Extra replica** | One more backup, without a column | 5 answers, in one round trip |

The simulator's example `load`, with 400 hosts, `--few-groups`, 0.75 s and seed 1. Latencies are p50 / p99 in ms.

| Hosts, sends/s | Design | Agreed | Safe | A follower's batches/s | Its Mbit/s out | Fetches/s |
| --- | --- | --- | --- | --- | --- | --- |
| `delay-only`, 30,000 | Wait for pushes | 29.2 / 37.7 | 65 / 76 | 11,761 | 92 | 0 |
| | Extra replica | 25.2 / 34.1 | 63 / 72 | 7,928 | 91 | 0 |
| `measured`, 30,000 | Wait for pushes | 52 / 89 | 116 / 152 | 6,857 | 90 | 7 |
| | Extra replica | 39 / 69 | 98 / 137 | 5,356 | 91 | 1 |
| `measured`, 60,000 | Wait for pushes | 112 / 413 | 323 / 516 | 8,852 | 161 | 3,928 |
| | Extra replica | 51 / 100 | 136 / 180 | 5,832 | 173 | 8 |

The first design ordered only 56,800 of the 60,000 sends/s, which understates its bytes. The second saves exactly 2 hops. The further copy is one in about 20 that a follower sends, and the saved headers repay most of it.

The expected drawback was that a late pusher blocks the streams of a whole column, where the wait delayed only the messages of one group. It is small: the p99 of `payload_wait` rose from 0 to 1.3 ms at 30,000 sends/s,
and fell from 34 to 6 ms at 60,000. A backup that stalls before its answer still holds back its own descriptors.

## Choices

- **The whole batch goes to the extra replica,** and not only the messages that need it. It is then an ordinary backup: it can refuse, it is bypassed by the same rule, and it can be a holder if a backup is late. The separate waits, their deadlines and one link message are deleted.
- **It is in the upstream's own column of the next group,** so the upstream's pushes to it share that batch, and no new link is used.
- **The rule for failure domains applies to the holders only.** With one or two copies, counting the extra replica would leave no usable candidate.

## What is weaker

A recipient's upstream no longer has the payload at the position. If all holders, the extra replica and the origin fail within the few ms before the pushes, the payload is lost, where the first design needed the recipient's upstream instead of the extra replica.
The number of failures is the same. `crates/model` has the rule as `DescriptorAwaitsExtraReplica`, and finds the loss without it.
