# 994: a leaf with an uplink of about 1 Mbit/s lost small messages, or an upload during its stop

It was the rest of [802](bug-802-slow-uplink-removes-leaf.md).

**Found by** an independent test of the ring (a model), with real processes. The causes are from reading.

| | Small messages | Stop |
| --- | --- | --- |
| Trigger | At 1 Mbit/s, the leaf accepts 800 messages of 2,000 bytes, or 100 of 16,000, while other daemons send 20 safe messages per second | At 0.9 Mbit/s, the leaf accepts a message of 1 MiB, and gets SIGTERM |
| Symptom | It is removed after 12.6 s, and 90% of its accepted sends are lost. The same happens on 1f108d6. It held without the safe messages, and with 2 Mbit/s | Its client gets `no_quorum` after 10 s, and it exits with 1, although the upload advances |
| Cause | Since cfd4a48, the rules that keep a slowly uploading leaf applied only to large requests | `Stop::check_stall` counted only ordered items as progress |
| Fix | They apply to any link that is measured as slow. See [993](bug-993-slow-downlink-removes-leaf.md) | Bytes of the oldest request that no upstream had acknowledged before count too. They are finite, so the stop still ends |

**Tests.** Two former expected failures in `slow_links.rs`. The simulator's slowest link has 8 Mbit/s, so they shorten the timeouts instead.

- `leaf_with_a_slow_uplink_sends_a_backlog_of_small_messages` passes without the safe messages.
- `stop_waits_for_a_slow_upload_that_advances` passes if the stop follows the upload.

**Script runs.** Both cases held in 3 of 3 runs, after 18 and 12 s.

## Links under about 0.5 Mbit/s

A sweep sent 2 MB through a leaf's link, beside 20 safe messages per second. Each cell has 24 runs, with queues of 16, 128 and 512 kB, and counts those with a notice.

| Rate | Uplink | Downlink |
| --- | --- | --- |
| 500 kbit/s | 1 | 0 |
| 250 kbit/s | 0 | 17 |
| 125 kbit/s | 24 | 24 |

That was before the fix of [1304](bug-1304-burst-keeps-leaf-at-faulty-upstream.md). One run in each direction was then traced.

**Downlink.** Each new upstream queued 64 KiB, and 50 full probes per second, which alone need 530 kbit/s. It now waits for the leaf's answer, and `burst_passes_a_downlink_of_250_kbit_s` passes.
With messages of 1 MB and a queue of 16 kB, with or without followers, each of six seeds still fails within 240 s. In at least four the leaf stays suspended, and in at least one its client is disconnected.

**Uplink.** At 125 kbit/s, the first window and its retransmissions fill 8 s of the queue before any datagram has shown the slow link. The leaf's acknowledgements, probes and requests for another upstream then keep it full, and it gives up after `removal_timeout` without an ordered record.

**Failed attempts** for that uplink, in six combinations: at most one retransmission and one probe per 100 ms on a slow link, one heartbeat per 75 ms, probes of one byte, and a first window of 8 KiB toward a suspended leaf. The leaf was disconnected in each.
By reading, a fix needs a smaller first window on every link, which would slow each healthy leaf's first burst, or a bound on all of a leaf's unanswered datagrams.

## One window for all unanswered datagrams

The sender could not tell what was still in the queue, because only data was acknowledged. Each rule above was a guess at that, for one kind of datagram.

Each channel datagram now has a *mark*, the total size sent in units of 128 bytes, and returns the peer's last mark. That adds 4 bytes to the header. Everything up to a returned mark has left the queue, whether it has arrived or not.

| Rule | Replaces |
| --- | --- |
| The congestion window bounds the bytes after the returned mark, and a leaf carries that count across moves | The least window after a move |
| While the window is full, datagrams without data follow each other at an eighth of that state's age | The failed limits on probes and heartbeats above |
| On a queueing or slow path, a tail or a retransmission is repeated only once its mark has returned, and a probe has no data | The probes of one byte and of 2 KiB, the limit of two segments for a tail, the kept backoff, and the repetition interval of 50 ms |
| The first report of a slow link sets the least window | Halving, which took one round trip of up to 4 s for each step |

A sweep sent 600 kB beside 20 safe messages per second, with queues of 16 and 128 kB, two message sizes, and with and without followers. Each cell counts the runs of 8 with a notice, and gives the time of the others as a multiple of the link's minimum.

| Version | Uplink, 125 kbit/s | Downlink, 1 Mbit/s | Downlink, 250 kbit/s | Downlink, 125 kbit/s |
| --- | --- | --- | --- | --- |
| The window on the uplink alone | 1; 1.5 to 1.8 | 0; 1.4 to 2.6 | 1; 2.5 to over 4 | 6; over 4 |
| On all channels, with the rule for repetitions | 2; 1.4 to 1.7 | 0; 1.3 to 1.5 | 0; 1.7 to 2.0 | 6; 3.7 or more |
| With the least window, and the next rule | 0; 1.4 to 1.9 | 0; 1.2 to 1.4 | 0; 1.7 to 1.9 | 4; 2.7 or more |

The uplink's last notices came from one move during a large message. The upload then needed over `removal_timeout` to pass its earlier maximum, and only that had counted as progress.
An upload now counts if it began within `removal_timeout` of the last maximum, so endless restarts still end in a notice.

The upload of 2 MB at 125 kbit/s then passed, but with six moves, which is above its test's limit. The interval between the moves of a transferring leaf now quadruples instead of doubling.

**Wrong guess.** That version passed the simulator's tests, but with real daemons the leaf was still removed in 3 of 4 runs. Their shaper passes an offloaded batch at once, and then nothing for 4 s.
With `BatchRateLimit` at 125 kbit/s and a queue of 128 kB, 200 kB of small messages then ended in a notice in every seed. Three changes followed, and only the last one made them pass, in 1.8 times the link's minimum. It was not tried alone.

| Change | Cause |
| --- | --- |
| A request for another upstream names the attachment that the leaf still hears, and ends no later one | Requests that had waited in the queue caused six moves within 0.8 s |
| On a slow link, the upload of small requests counts as progress too | After a move, the leaf needed 5 s to repeat records whose confirmations it had not received |
| A late round trip with a full window renews the state of a slow link | The receiver saw no spacing in small bursts, so that state expired, and the next upstream got a window of 64 KiB |

With messages of 100 kB, one of four such runs was unfinished after four times that minimum.

Real daemons still failed in 5 of 5 runs. The shaper's backlog showed two further causes.

- A client's messages leave in batches of two segments, which each pass at once. The upstream then saw no spacing, and the leaf's window grew while its queue was 5 s long. A suspended leaf now also takes an acknowledgement for a slow link if it is 200 ms overdue.
- The first window of 64 KiB passed at once, and the next had 96 KiB. Together they blocked the link for 11 s. An uplink's first window now has 32 KiB, which costs a healthy leaf's first burst of over 32 KiB about two round trips.

The last 2 failures in 6 runs came from measuring the upload against the unconfirmed records, which omits repeated ones that are confirmed meanwhile. A slow link's upload is now the channel's acknowledged offset.

**Kept.** A demoted replica still assumes a slow link ([1621](bug-1621-follower-with-slow-uplink.md)). Its backups are on other channels, and that test failed without the rule.

**Not built.** Requests for another upstream are outside the window. They have a fixed rate of about 3 kB/s, and must pass while the upstream is silent.

**Limit.** A leaf whose window has grown before its link becomes slow can still fill a queue that lasts longer than `removal_timeout`, and then gives a notice. A downlink of 125 kbit/s can still end in a notice. The safe messages take about 40% of it in that sweep, and each move adds the 100 heartbeats per second of a new upstream, which cause the next move.

**Script runs.** With real daemons at 125 kbit/s, all 100 messages of 2,000 bytes arrived in 8 of 8 runs, after 25 to 31 s.

**Tests.** `burst_passes_an_uplink_of_125_kbit_s` and `large_messages_pass_a_downlink_of_250_kbit_s_with_a_short_queue` were the expected failures. `burst_passes_an_uplink_shaper_of_125_kbit_s_that_passes_whole_batches` is new. The transcript `unanswered_datagrams.txt` shows the window.

## The backoff delayed the recovery from a partition

`leaves_that_fail_and_return_together_share_their_views` failed with that window: after a partition of 1 s, two of 12 leaves resumed 51 ms after the others.

The trace showed that the partition had filled the window at both ends of their streams. An upstream received its leaf's heartbeat 5 ms after the partition ended, but its backoff held the answer for 59 ms.
The other leaf received heartbeats from 7 ms on, and held its answer in the same way. Only an answer returns a mark, so both windows stayed full. Meanwhile the leader saw no imminent resumption, and wrote the ten that were due.
The follower selection had changed at the same time and was suspected too, but the backoff explains the whole delay.

A datagram that ends a silence of the peer above the backoff interval now admits one datagram at once. That needs no further timeout, and at most doubles the rate into a full queue.
An answer to every heartbeat was not tried: an upstream sends 100 per second, and their answers helped to keep the slow uplink's queue full.

| Version | Failures in 20 seeds |
| --- | --- |
| Before the window (3ef1fb0) | 0 |
| With the window | 3 |
| With an immediate answer after a silence | 0 |

The transcript `outage_with_full_windows.txt` shows the rule.

**Limit.** By reading, an end that hears its peer throughout an outage of its own direction still waits for its backoff, which is an eighth of the outage and at most 0.5 s.

**Changed test.** `leaf_that_receives_the_same_bytes_from_each_upstream_is_removed` then failed, because its premise no longer held. With outages of 600 ms, the leaf of seed 0 kept one upstream for 14.8 s, received 12 MB from it, and advanced from position 141 to 266.
Its replacement has outages of 1 s and 8 seeds instead of 4. The cells count the removals in 16 seeds.

| Outage after each 400 ms | With the rule against repeated bytes | Without it |
| --- | --- | --- |
| 600 ms | 13 | 0 |
| 1 s | 16 | 0 |

With 40 outages of 600 ms, the leaf was removed in 16 of 16 seeds, but mostly while it advanced. That was [2150](bug-2150-advancing-leaf-is-removed.md).

**Open.** An uplink of 40 kbit/s still ends in a notice. `tests/open_bugs/bug_994_slow_uplink_disconnects_clients.py` is the expected failure.
