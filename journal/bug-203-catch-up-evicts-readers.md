# 203: a catch-up evicted readers that were much faster than their groups

**Found by** independent tests of client connections and of recorded histories (models), on 1f108d6.

**Symptom.** After a pause of its daemon for 2 s, a reader with ten times its group's rate got `slow_reader`.

**Cause.** The missed events arrive at the speed of the link, and the receive limit applied to them.

**Fix.** `clients/catch_up.rs` decides when the stream is late: from the daemon's suspension to its resumption, and after a stall of the deliveries that coincides with a fault. Signs of a fault are any daemon's suspension or resumption, the state `no_quorum`, and a late iteration of the event loop.
Frames that wait in that time are stored once and added to the reader's allowance. The allowance falls with the backlog. The reader is evicted if its backlog grows by its limit, stays above the limit for 5 s without shrinking, or is the largest at `receive_budget_bytes`.

| Option | Result |
| --- | --- |
| Pace the stream for a reader | Rejected on paper. It delays the daemon's other clients |
| Treat every burst after a stall as a catch-up | Rejected on paper. A group with a few large messages per second would have no receive limit |
| Accept any fault of the last 30 s as a stall's cause | Tried. A unit test showed that an idle second then lifted the limit. The fault must now coincide with the stall |

**Cost.** During a catch-up, a slow reader is evicted later, and a shared-memory queue holds at most 256 KiB of small events.

**Limit.** A partition that is shorter than `suspicion_timeout` shows no sign of a fault, so its events count against the limit. With the default of 100 ms, that needs 80 MB/s to one client.

**Tests.** Without the fix, `catch_up_is_stored_once_and_evicts_only_the_readers_that_do_not_shrink_it` had 4 of 4 readers evicted, and `burst_after_a_stall_is_a_catch_up_only_after_a_fault` failed at its first fault.

**Runs.** On cd8798c, each reproducer held in 3 of 3 runs.
