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

## Still open: links under about 0.5 Mbit/s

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

**Expected failures.** `burst_passes_an_uplink_of_125_kbit_s` and `large_messages_pass_a_downlink_of_250_kbit_s_with_a_short_queue`, in `slow_links`.
