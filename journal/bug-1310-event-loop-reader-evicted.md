# 1310: a Rust socket client with an event loop was evicted although it took every available event

**Found by** an independent test of the clients (a model), on 5809159, with the script `event_loop_reader_evicted`.

**Symptom.** A loop waited for the descriptor, called `try_receive` until `None`, and then worked for 200 ms. At 6 MB/s it got `slow_reader` after 8 to 52 s. So did a tokio task that took every ready event.

**Cause.** The fix of [921](bug-921-polling-socket-reader-evicted.md) assumed that an event loop returns as soon as the descriptor signals a refill, so its receives did not wait for one. A busy loop got one socket buffer in each iteration. Python waits in both of its interfaces.

**Fix.** If the next event is taken at least 20 ms after a skipped wait, receives wait for refills until those waits add up to a quarter of that delay, or 100 ms. That covers both kinds of descriptors, tokio and the reconnecting connections.

**Rejected on paper.** A wait in every receive would block loops that keep up. A larger socket buffer, as in [1111](bug-1111-earlier-pollers-evicted.md), depends on `net.core.wmem_max`, and a `flush` would have to read all of it (bug 971).

**Cost.** After a late iteration or a late refill, a receive can block its loop or tokio thread, by up to 20 ms for each refill.
With a mock daemon that stalled for 200 ms inside each frame, a tokio task that always awaited `receive` blocked its thread for 20 ms at each event but the first. Without the stalls, no poll took 1 ms.
The library does not know when a refill arrived, so it cannot tell a late daemon from an executor that other tasks have delayed, which needs the wait.

**Test.** `event_loop_waits_for_a_refill_only_within_the_budget_of_a_late_iteration`.
At 2 MB/s with 1 s of work, and the daemon and the reader on different cores, the script was broken without the fix and held with it, once with a descriptor and once with tokio.
On two shared cores it also held without the fix. The runs at 6 MB/s showed nothing, because the sender reached only 1.7 MB/s.
