# 941: a member of a lost ring kept a searching majority from founding

**Found by** the simulator, as the seeds 91017170 and 91018800 of [902](bug-902-failing-seeds.md).

**Symptom.** Two ring members resumed from a pause after the other daemons had left the generation. Nine of 14 hosts accepted their offers, and then founded nothing for 1.4 s. That exceeded `removal_timeout`, so their new clients got `no_quorum`.

**Cause.** A replica whose ring had stopped still answered each join as under way. Each answer restarted the applicant's timeout, and kept it from asking other hosts, for up to 3 s.

**Fix.** Such a replica does not answer.

**Wrong guess.** The seed looked like [940](bug-940-leaf-waits-for-lost-ring.md) in the trace of events. Only the datagrams show that these daemons were never admitted.

**Cost.** None.

**Test.** `founding::member_of_a_lost_ring_does_not_retain_joining_daemons`, which fails without the fix.
