# 665: a burst replaced a healthy ring member

**Found by** the simulator test `bursts::burst_that_fits_the_send_buffers_is_not_refused_and_drains_within_5_s`, once a change of the founding had given its run another ring.

**Symptom.** During a burst that filled all members' links, one member was replaced as slow. That happened with 4 of 18 seeds, so the test had passed by chance.

**Cause.** A replica may have a longer queue if it sends 1.5 times its role's median. Full links cap every rate, so the member with the most load sent no more than the others, and only its queue was longer.

**Fix.** While the median replica has a queue, a member that sends at least 95% of the median has the same allowance. A member with a slower link sends less, and is still replaced.

**Left open.** 1 of the 18 seeds still replaces a member, whose queue stays above 25 ms for over 2 s. No client is disconnected. This is part of bug 419.

**Cost.** During an overload, a member that lacks CPU time but keeps its rate is replaced up to 2 s later.

**Test.** The test above, unchanged.
