# 602: an overload removed a busy daemon

**Found by** an independent test of the core (a model), with the script `overload_removes_busy_daemon`.

**Symptom.** A leaf with 30 to 150 readers was suspended, by the load alone or by a pause of 0.15 s. Its senders then ran at the ring's full rate, and the retention limit removed it 2 to 7 s later, although it ran and acknowledged.

**Cause.** Only active daemons applied backpressure. A suspended one resumes once it is current, which it cannot become while it delivers more slowly than the senders send.

**Fix.** From three quarters of `retention_bytes`, a suspended daemon applies backpressure again if it answers, advances, and reports that it is behind with its deliveries.

**Rejected.** Backpressure from every advancing daemon would let one slow link throttle the whole cluster without a time limit. Such a daemon is still removed at the retention limit.

**A wrong guess.** The first simulated leaf was limited by its reads of datagrams and not by its deliveries, so it counted as a slow path, and the fix had no effect on it.

**Cost.** While the overload lasts, all senders of the cluster are slowed to what that daemon delivers, as they are while it is active. Its clients get their events up to 192 MiB late.

**Test.** `copy_backlog::busy_daemon_slows_its_senders_also_after_a_suspension` in the simulator.
