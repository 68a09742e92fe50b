# 2480: one machine without followers is slower than 0.2.0 (partly fixed)

**Found by** the comparison of a release with its predecessor. Five alternated pairs of `torvane.toml`, for 15 s with thin LTO and new seeds, compared 3ef1fb0 with 184a1339. All passed the checker.

| Build | Agreed p50, ms | Agreed p99 | The daemons' cores |
| --- | --- | --- | --- |
| 3ef1fb0 | 12.7 to 14.5 | 22 to 31 | 21.9 to 22.5 |
| 184a1339, four runs | 16.3 to 17.2 | 28 to 31 | 22.9 to 23.2 |
| Its first run | 672 | 946 | 21.3 |

That run had only 0.25 cores of steal time, and 3ef1fb0 had 0.6 just before it. Four of [seven earlier runs](cpu-contention.md#the-release-against-its-predecessor) also had a p99 above 200 ms.
The work on the data path was measured with followers, which hid this.

## Causes and fixes

Each ring member uses 0.95 cores, so what matters is whether it can drain a backlog. The first two causes were shown in the host model, and not at the full size on real daemons.

1. **A backlog ended the pacing.** A poll sends at most 6 stream batches, and the polls of a backlog are long. The member then sent fewer batches than its clock allowed, which is how it recognizes a light load.
   So it told its leaves that it was not pacing. Each leaf sent every request at once, and the member acknowledged those after 5 ms, with a further batch. A poll of a backlog that reaches its limit of batches now forfeits the unused time.
2. **The longest interval had fallen from 25 to 16.7 ms,** and applied only above the budget of batches. 3ef1fb0 had the first defect too, but 43 leaves at 25 ms probably needed fewer batches than its polls allowed. During a backlog, the streams' interval again reaches 25 ms, outside the budget.
3. **Page faults.** The allocator returned each discarded segment of the history to the kernel, and the buffer of submitted records repeatedly shrank and grew. A new segment now takes the buffer of the last discarded one, and the other buffer follows its recent peak.

## What each change gains

The [host model](../docs/internals/host-model.md) on `delay-only`, with 3 members of 40 leaves, 20,000 sends/s of 2,000 bytes, 100 µs for each sent batch, and 0.3 s measured. Each cell has the agreed p99 in ms, a member's stream batches/s and a leaf's batches/s.

| Cost of an item | Before | Only the longer interval | Only the pacing in a backlog | Both |
| --- | --- | --- | --- | --- |
| 19 µs | 69, 2,830, 75 | 84, 3,890, 187 | 70, 2,720, 74 | 69, 2,770, 75 |
| 22 µs | 133, 3,500, 140 | 123, 2,750, 113 | 81, 2,370, 68 | 84, 2,360, 69 |
| 26 µs, an overload | 216, 3,290, 137 | 220, 3,100, 127 | 158, 2,450, 110 | 134, 1,710, 63 |

**Wrong guess:** that the longer interval would suffice. Its rise of the batches in the first row is what showed the first cause.

Real daemons ran on 8 cores of a machine with a load average of 70 to 200, without instruction counters. With 2 members of 43 leaves, a full history and 90,000 sends/s, two alternated pairs gave:

| Build | A member's page faults/s | Agreed p99, ms |
| --- | --- | --- |
| f3dab886 | 1,030 to 5,000 | 47, 55 |
| With all three changes | 400 to 610 | 20, 28 |

At 150,000 sends/s, f3dab886 had 9,400 faults/s and 3ef1fb0 1,200. The latencies are weak evidence: one build's p99 varied from 36 to 424 ms at that rate, and the only such run of the new build had 1,892.

| Build | One member of 43 leaves, a fixed interval: µs for each of 80,000 sends/s | Thousands of sends/s accepted of 220 |
| --- | --- | --- |
| 3ef1fb0 | 10.5, 10.7, 10.8 | 127, 129, 150 |
| 19671fec | 10.8, 10.6, 9.5 | 130, 156, 137 |
| f3dab886 | 10.0, 10.8, 10.6 | 136, 163, 140 |
| With all three changes | 10.0, 9.8, 10.5 | 167, 156, 117 |

**No difference in the CPU time for each message exceeds that noise,** partly because a member spends free time on more polls.

## At the full size

Each comparison alternated four pairs of `torvane.toml` for 15 s, with thin LTO and new seeds, on an otherwise idle machine. The second machine was slower. Each cell has the agreed p99 in ms of each run.

| Machine | Earlier build | This one |
| --- | --- | --- |
| First | 3ef1fb0: 19, 21, 16, 16 | 24, 21, 19, 19 |
| Second | 19671fec: over 5,000 with 5% refused and 3.9 cores of steal time, 239, 453, 32 | 107, 63, 43, 39 |

**The target of 1.0 times 3ef1fb0 is missed:** the medians give 1.13, and the p50 is 17% higher. But near saturation, 19671fec built up a backlog in two runs with hardly any steal time, and this build in none.

## Not changed

Shares are of the event loop's samples in f3dab886, with 2 members. Those take 4.5 times as many records from their leaves as each of 9 does.

| Option | Why not |
| --- | --- |
| The recorder omits its CRC | 1.1%. It keeps a message with corrupt group names out of the history's index. Only a disabled history now omits it |
| The history keeps slices of the log's entries | The copy is 0.5% without its page faults. With followers, one safe message would retain a whole entry |
| No copy for the fan-out thread | 4.6%, but the channel needs the bytes for retransmissions |
| A leaf also sends in the middle of an interval, or shorter intervals | Five variants alternated every 3 s within one run, and each ranged over a factor of 7 or more. They need a quiet machine |

**Cost.** A replica keeps up to 256 KiB beyond `history_bytes`. During a backlog, an item can wait 25 ms for its batch.

**Tests.** `batch_intervals::member_with_a_backlog_paces_its_streams_and_its_leaves_requests` is the last row of the first table, and requires under 2,000 and 90 batches/s. `full_store_reuses_the_buffer_of_its_oldest_segment` covers the history's buffer.
