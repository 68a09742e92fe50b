# 2261: the restart of a zone delays the other zones for seconds (open)

**Symptom.** `workloads/faults/failure-domain.toml` ran once on 400 hosts of 2 cores, with 0a083120. Nothing was refused, no other client was disconnected, and the check passed.
On the one host whose timeline the benchmark prints, the crash cost 0.8 s. But the 133 daemons restarted 4 s later, and messages then waited for up to 3.7 s, against a target of 2 s. That lasted for 7 s.

**Cause.** The full load returned with the joins of 20,000 clients, while the cluster had 74 of its 100 replicas. The followers sent up to 485 Mbit/s, `cluster_lag` held for 26% of the run, and the wait was in the intakes.

| Time after the crash, s | 4 | 9 | 14 |
| --- | --- | --- | --- |
| Replicas | 74 | 80 | 96 |

The leader sends every snapshot, with 128 KiB in flight, which gives about four followers per second. None was added for 3 s, in which three reformations spread the ring over the returned zone.

**In the model,** whose clients now rejoin, the same workload on `contended` has waits of 1.2 s after the restart, for 2 s. It shows three parts:

- The refill is slow because each snapshot has the items that the suspended zone retains. Only two such snapshots fit the limit of 64 MiB, and they take 0.8 s at 550 Mbit/s on the leader's link.
- The 133 removals and their views lower the ordered rate to a fifth for 0.2 s.
- An intake serves its origins in proportion to their backlogs, so a healthy leaf waits behind the joins of a restarted one.

Equal shares in the intake did not help on 48 hosts with slow deliveries. The longest waits of four seeds were 1.5 to 2.2 s, against 1.2 to 2.7 s, because the recipients' CPU time was the limit.

The expected failure `modeled_faults::restart_of_a_zone_delays_the_other_zones_by_under_2_s` has such hosts. Its costs were raised until it showed the waits, and are not fitted.
`failure_of_a_zone_with_followers_refuses_nothing_and_costs_at_most_1_s` covers the crash, with and without labels.

**Not tried.** Snapshots from several members, a refill before the respread, and a higher `replica_count`.
