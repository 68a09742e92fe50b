# Less work for the busiest hosts

## Problem

On 400 hosts of 2 cores at 150,000 sends/s, a follower's daemon and its tunnel [used 0.89 cores](where-the-time-goes.md), mostly on the same core. Any steal time then became a queue.
The aim was half of that cost, and 180,000 sends/s. **That rate now holds in one run, but the cost fell by only about a quarter.**

## Where the batches and bytes went

The [host model](host-model.md)'s `measured` preset, with `--few-groups`, 100 replicas and 0.75 s. A temporary patch classified each packet. The rows are what the mean host sends.
The least bytes are the messages alone, for these roles and copies. The least batches are one for each peer in 16 ms, which is the longest interval that the latency allows.

| Follower | Batches/s | Least | Datagrams/s | Mbit/s | Least |
| --- | --- | --- | --- | --- | --- |
| Streams to 3.3 leaves, half of their bytes safe payloads | 773 | 200 | 11,090 | 127 | 110 |
| Copies for 4 backups and 2 extra replicas | 756 | 300 | 6,180 | 69 | 46, with one extra replica |
| Answers to those, without pushes | 505 | 250 | 505 | 1 | 0 |
| Pushes on 18 links | 1,374 | 1,100 | 5,210 | 54 | 50 |
| The log, as a relay | 192 | 40 | 2,520 | 29 | 24 |
| Records, reports and shortcuts | 391 | 60 | 410 | 2 | 1 |
| Pings and their replies | 595 | 0 | 595 | 7 | 0 |
| Bare acknowledgements | 220 | 0 | 220 | 0 | 0 |
| All | 4,830 | 1,950 | 26,760 | 287 | 231 |

| Ring member | Batches/s | Datagrams/s | Mbit/s |
| --- | --- | --- | --- |
| 4 feeds | 1,370 | 16,720 | 189 |
| Entries, forwarded records and the token | 646 | 4,850 | 53 |
| Direct acknowledgements | 922 | 922 | 1 |
| Backups, pushes and acknowledgements for its own 150 clients | 1,476 | 2,430 | 18 |
| Pings | 286 | 286 | 3 |

One copy of the log is 47 Mbit/s: 22 for descriptors, 17.5 for safe messages, 3 for all other records, and the headers. So the bytes are within 25% of their limit, and the batches 2.5 times theirs.

## Changes

| Change | Gain by itself, in that model |
| --- | --- |
| With over 36 followers, a replica above its budget sends one ping for three rounds, until it loses one | 390 batches/s of a follower, in each direction |
| A paced feed is acknowledged after 48 KiB instead of 15, which one entry exceeded | 95 batches/s |
| The base interval may reach 4 ms instead of 2 | 4,330 to 3,650 batches/s, for 3 ms of the median |
| An intake with few daemons waits longer | About 250 batches/s of a member, in each direction |
| A follower's inputs and timers share a wake-up | The model cannot tell, because its wake-ups have a fixed delay. See the real hosts below |

| `contended` preset, p50 / p99 in ms | Agreed | Safe | Batches/s of a follower, of the busiest | A member's, out and in |
| --- | --- | --- | --- | --- |
| 150,000 sends/s, before | 42 / 97 | 111 / 186 | 4,915, 6,071 | 5,177, 7,299 |
| With all changes | 45 / 91 | 112 / 151 | 3,808, 4,905 | 4,821, 5,947 |
| 220,000 sends/s, before | 56 / 155 | 168 / 249 | 4,635, 5,784 | 4,944, 6,860 |
| With the first four | 57 / 114 | 131 / 173 | 3,109, 4,096 | 4,084, 5,179 |

## On real hosts

The shared wake-ups were a patch here, with an interval of half the base interval. Each cell is the median follower of one unchecked run. Those on 400 hosts have 100 replicas unless stated.

| Hosts, sends/s | Variant | Agreed | Safe | Cores: daemon, tunnel | Wait for a core, s/s | Batches/s |
| --- | --- | --- | --- | --- | --- | --- |
| 64, 70,000 | Before, two runs | 17 / 42, 18 / 43 | 45 / 99, 48 / 109 | 0.39, 0.35 | 0.25 | 5,640, 5,020 |
| | The first four changes | 16 / 35, 16 / 54 | 41 / 71, 50 / 173 | 0.40, 0.35 | 0.24 | 5,110, 5,050 |
| | Also shared wake-ups | 15 / 30, 18 / 45 | 35 / 59, 48 / 121 | 0.31 to 0.34, 0.29 | 0.14 | 4,430, 3,770 |
| 400, 150,000 | The first four changes | 31 / 78 | 96 / 224 | 0.41, 0.36 | 0.33 | 4,840 |
| | Also shared wake-ups | 33 / 104 | 92 / 297 | 0.36, 0.31 | 0.15 | 4,340 |
| 400, 180,000 | The same | 38 / 88 | 107 / 274 | 0.40, 0.33 | 0.23 | 3,760 |
| | Also 128 replicas, and 3 feeds for each member | 40 / 116 | 116 / 307 | 0.36, 0.30 | 0.15 | 3,770 |

The daemon's context switches fell from 4,850 to 2,230 per second. The earlier 0.89 cores are from other hosts with more steal time, and before the [changes of the feeds](slowest-percent.md), so not all of the difference is from this page.

**Mistake: the shared wake-ups first counted as a queue.** Each end's deferral lengthens the round trips from which the intervals derive, so the base interval stayed at 4 ms. On `cloud` hosts at 300,000 sends/s, the p99 rose from 39 to 62 ms.
A flood of large messages also started them, and then more than doubled the others' p99. The samples now omit one wake-up interval, and that is the part of the base interval above 1 ms, up to 1 ms. The table above predates this rule.
With it, `cloud` hosts have 24 / 43 ms for agreed and 49 / 74 for safe messages at 300,000 sends/s, in one run of 3 s with all groups. A run of 0.4 s with another seed had 29 / 48.

## A ring member's pushes

A member pushed one column of its own clients' payloads. It has so few that nearly each push was a batch, while its backups are a whole group of followers, which push to every column anyway. With 51d53ae2, it took only a column that they left free.

In one run of `contended` at 150,000 sends/s, a member's batches on links fell from 774 to 440 per second. Those had carried acknowledgements, so its total fell only from 4,902 to 4,658. A follower's stayed at 4,240.
The p99 went from 89 / 163 to 85 / 148 ms, agreed / safe, which is within the noise.
That commit is reverted. When 12 followers were cut off together, a safe message waited 139 ms instead of 105, probably for the fetch of a payload that only those would have pushed.

## Not built, or not kept

| Option | Why not |
| --- | --- |
| More replicas by default | At 220,000 sends/s in the model, 100, 128 and 187 give a p99 of 114, 117 and 115 ms. With 187, a follower's bytes fall by 44%, and its pushes take 2,050 batches/s. Real hosts agree |
| 3 feeds for each member | 45 Mbit/s less on each member, the same latency in the model, and no gain on real hosts |
| A channel header of 54 bytes on links and feeds | By calculation 2% of their datagrams, or 0.006 cores |
| Shorter descriptors | At most an eighth of the log, which is 2% of a follower's bytes |
| Columns for the two extra replicas | By calculation 400 fewer batches of pushes, but 180 more answers, and no copy to take over a late backup's column |
| Pushes in two steps, or through followers without leaves | By calculation the further bytes or hosts cancel most of the gain, and each waits one more interval |
| Fewer pings in a small cluster | The changing load of the pings hid a link that was just full, and a lossy replica kept its role for over 1 s |
| A lower budget of batches while the queues are long | On saturated cores, followers stay at exactly 3,000 batches/s. The runs on a shared machine were too noisy to show a gain |
| Ranges and one byte budget for fetches | Not tried. Fetches are about 0.01% of the pushes up to 220,000 sends/s, and 0.13 to 0.2% in the overload at 300,000 |
| A faster sequencer | A replayed follower takes 970 ns for each send, which is 0.15 cores. Its largest function has a tenth of that |

**Wrong guesses.** The log and the headers looked like the largest savings, and are the smallest. And a host's cores hardly show a saving, in the model or on real hosts: it spends the freed time on more wake-ups.

## What stands in the way

- **300,000 sends/s on these hosts.** The model has a p99 of 340 ms with 160 replicas, and 570 with 100. Each replica applies the whole log, and a member sends 400 to 570 Mbit/s. That needs a deeper tree, and replicas that skip foreign messages.
- **Ring members** are now the most loaded hosts, with 5,300 batches/s. They cannot defer their input, and two thirds of those batches follow each entry.
- **One machine with 75 replicas at 120,000 sends/s** is unchanged: 29 cores of daemons, and a median of 1.3 s. At the replay's rate, the replicas' protocol code alone takes about 9 cores.
- **The [idle cluster](idle-cost.md)** is unchanged at 55,000 batches/s: 14,400 pings and replies, 11,300 for the token and its acknowledgements, 12,200 on the feeds, 6,500 on the streams, 6,800 on the links, and 4,000 entries.

## A bug that this exposed

A member requested the idle token for its followers' acknowledgements only while a safe message waited, and not for an urgent confirmation round. The round then ended with the next record, or after the idle hold of 25 ms.
`intake_window::long_path_carries_the_load_of_a_client_with_a_window_of_2_mb` had drifted to 32.5 MB/s, below its limit of 33, and has 38 with the fix.

## A changed test

`batch_intervals::paced_follower_handles_several_batches_in_each_wake_up` is new, and no fault test. It first required under 0.7 wake-ups for each received batch, with a cost of 120 µs for a batch.
That queue is too short for the final rule, so the cost is now 140 µs and the limit 1. The result is 0.68, and 1.59 without the shared wake-ups.
