# 700: a stall of the ring removed a daemon that had returned in time

**Found by** an independent test of the core (a model). Its script is lost.

**Symptom.** A daemon was unreachable for less than `removal_timeout`, and returned while the ring was stalled. It was removed right after the stall.

**Cause.** A suspended daemon shows progress by an acknowledgement in the log. A stalled ring orders none, but the upstream's timer kept running, and its first token visit requested the removal.

**Fix.** For 1 s after a stall of the ring, the stalls since the daemon's last acknowledgement do not count. The retention limit and the wait for a payload use the same time.

**Cost.** A stall that ends in the last second of `removal_timeout`, or later, postpones `daemon_failed` by up to 1 s. Repeated stalls postpone it by at most their total.

**Not changed.** A daemon that runs for `removal_timeout` without contact to a working ring gives `no_quorum` itself, also if a partition is followed by a stall.

**Test.** `stalled_recovery::stall_of_the_ring_removes_no_daemon_that_has_returned_in_time` fails without the grace period. `repeated_stalls_of_the_ring_postpone_a_removal_only_by_their_duration` checks the bound.

**Wrong guesses.** The first test paused the whole ring, whose clocks then skipped the stall. The upstream must keep running. The second paused a majority of the hosts, and so failed for the lost quorum.
