# 924: sends that a lossy uplink has delayed get fast readers evicted

**Found by** an independent test of the clients (a model), on 246f59e, with the script `lossy_origin_evicts_reader`. It is a sequel of 711.

**Symptom.** Four leaves each send 1 MB/s, and lose 75% of their outgoing datagrams for 8 s. When the loss ends, a reader on a healthy daemon gets `slow_reader`, although it is twice as fast as its group.

**Cause.** The reader's daemon learns of another daemon's delay only from its suspension. A leaf that still answers is not suspended, so its accepted sends arrive as one ordinary burst.

**Fix.** The origin puts a `SendDelay` record among its own when its oldest request is 0.5 s old, and another after the delay. The sequencer passes both to every daemon, and repeats the first at an admission.
That origin's messages between the two are a catch-up. A report joins the end of the backlog, but at 0.5 s most of the delayed sends have yet to be made.

| Option | Why it was rejected on paper |
| --- | --- |
| A waiting time in each message | A record's checksum is fixed at its creation, and descriptors would need the value too |
| A datagram that passes the backlog | It needs repetitions on a path that loses 75%, and has no place among the messages |
| Periodic timestamps | In an overload, every daemon would send them to every daemon |
| Suspending such a leaf | It stops the few sends that get through |

**Cost.** A record type, a cluster item and a snapshot field in version 7. Each delay costs two items on every daemon.
An overload also causes reports. A slow reader is then evicted once its backlog has grown at each heartbeat for 5 s, or at the budget, and not at its limit.

**Limit.** No report covers the sends of a delay's first 0.5 s, or a backlog under 16 KiB. With the default limit, those evict a reader only above 16 MB/s, or from over 500 daemons.

**Tests.** The two of `send_delays` fail without the reports. The first replaces the expected failure `leaf_whose_sends_wait_for_seconds_is_suspended`, which required the last option above.
The recipient's side has `burst_is_a_catch_up_while_its_origin_reports_a_delay` and `lasting_delay_of_an_origin_exempts_only_the_readers_that_shrink_their_backlog`.
The script held in 4 of 4 runs, and was broken in 2 of 2 on b5949a3.
