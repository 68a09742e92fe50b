# 665: a burst replaced a healthy ring member

**Found by** the simulator test `bursts::burst_that_fits_the_send_buffers_is_not_refused_and_drains_within_5_s`, once a change of the founding had given its run another ring.

**Symptom.** During a burst that filled all members' links, one member was replaced as slow. That happened with 4 of 18 seeds, so the test had passed by chance.

**Cause.** A replica may have a longer queue if it sends 1.5 times its role's median. Full links cap every rate, so the member with the most load sent no more than the others, and only its queue was longer.

**Fix.** While the median replica has a queue, a member that sends at least 95% of the median has the same allowance. A member with a slower link sends less, and is still replaced.

**Second fix.** After the reports of [924](bug-924-lossy-origin-evicts-reader.md) had changed its timing, `bursts::long_overload_is_refused_before_it_fills_the_send_buffers` replaced the member that sent most, at a delay of 38 ms and a median of 12 ms.
The allowance of 25 ms ignored the queue that all replicas had, and was below the ordinary threshold there. It now adds to twice the median.

**Left open.** Some seeds of `bursts::burst_replaces_no_member_with_any_seed` still replace a member. No client is disconnected. This is part of bug 419.

**Failed attempt.** In each of the 6 of 80 seeds that do, the median replica's delay is just below the tolerated 5 ms, so it does not count as a queue, and the allowance does not apply.
Counting half of the tolerated delay fixed all 80 seeds. But `full_links::promotion_avoids_the_failure_domain_of_a_slow_member` then exceeded its 7 s, so the change was not kept.

**Cost.** During an overload, a member that lacks CPU time but keeps its rate is replaced up to 2 s later.

**Test.** The test above, unchanged.
