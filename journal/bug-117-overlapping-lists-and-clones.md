# 117: overlapping lists found two clusters, and a clone takes over a name (partly open)

**Found by** reading and by earlier runs in network namespaces: see [cluster identity](cluster-identity.md).

**Symptom.** Hosts with two lists that differ by several names, without `previous_hosts`, started at once and founded two clusters. A clone that drew all traffic of an address replaced the running daemon.

**Cause.** A searching host with another list did not affect a founding. The clone looks like a restart.

**Fix** (689d8fd). A founder that hears a searching host with another list waits longer, and longest if that list has precedence by its length and digest. The other list's generation then exists, and it joins that or is vetoed.

**What no protocol can close.**

- If the two majorities reach no host of each other, each has the inputs of a cold start with a minority down, in which it must found.
- If no datagram reaches the original, nothing that it sends can be shown to be newer than the clone's start. The cluster then has the inputs of a crash, delayed datagrams and a replacement machine, which it must admit. The original's clients get a notice.

**Cost.** A cold start beside a searching host with another list takes 0.6 s, or 2 s if that list has precedence.

**Tests.** `founding::hosts_with_overlapping_lists_that_start_at_once_found_one_cluster`. The expected failures are `founding::hosts_with_overlapping_lists_found_one_cluster_during_a_partition` and `cluster_identity::clone_that_receives_every_datagram_is_not_admitted`.
