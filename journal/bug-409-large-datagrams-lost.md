# 409: a path that dropped large datagrams blocked senders without a notice

**Found by** an independent test of the known issues (a model), with `path_drops_large_datagrams` and `member_loses_large_datagrams`.

**Symptom.** No request of that daemon was ordered, and its clients were never told. A member with such losses kept its role.

**Cause.** The suspended daemon still acknowledged its stream, which counts as progress. Pings were smaller than a full datagram.

**Fix.** A suspended daemon ends its clients with a notice and joins again, once a working cluster has accepted none of its records for `removal_timeout` (`failure_detector/record_stall.rs`). Pings fill a datagram, up to 1,500 bytes, so they do not show a loss of jumbo frames alone.

**Cost.** Clients no longer stay connected through such a fault if it outlasts `removal_timeout`. `leaf_whose_records_miss_every_upstream_stays_suspended` required that, and now sets a timeout above its fault's 15 s.

**Test.** `stalled_recovery::clients_of_a_daemon_whose_full_datagrams_are_lost_get_a_notice` and `member_that_loses_only_full_datagrams_is_replaced`. Both fail without the fix.

**Script runs.** On ccc3240, `path_drops_large_datagrams` held in 3 of 3, and `member_loses_large_datagrams` in 2 of 3. The member lost its role in the failed run too, but the machine was overloaded: the median latency was 131 ms before the fault, against 17 to 21 ms. It then held in 3 of 3 on e632b37.
