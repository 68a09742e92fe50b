# 1633: the simulator removed a daemon with a slow CPU

**Found by** the simulator's seed 99305012, one of 20,000 new seeds on 59143d1.

**Symptom.** A restarted leaf needed 4 ms for each iteration of its loop. It was suspended as `large_datagrams_lost`, and removed after a `removal_timeout` of 1.4 s.

**Cause,** from a trace of its datagrams. It could read about 1,000 per second, and over 90% of those were the ring's multicast entries. They filled its receive buffer of 4 MiB, so its stream waited behind them or was dropped.
The simulator delivered a multicast to every host. A real daemon joins the group only as a ring member, so the product never had this bug.

**Fix.** The simulator delivers a multicast only to ring members.

**Wrong guess.** The reason suggested that a slow CPU is taken for a path's limit. Its datagrams really were lost, but at any size. `large_datagrams_lost` is inferred from a gap, so the fix of [1056](bug-1056-path-loses-full-datagrams.md) does not act on it.

**Tests.** `slow_links::multicast_entries_do_not_reach_a_leaf_with_a_slow_cpu`. The seed passes too, but changes of the protocol have altered its course.
