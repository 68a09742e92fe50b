# 406: a first host with a partial or small-MTU path kept the cluster down

**Found by** an independent test of the ring (a model), with the scripts `founder_reaches_one_peer` and `founder_loses_large_datagrams`.

**Symptom.** The healthy hosts formed no working cluster.

**Cause.** Each daemon voted for the first host by name that answered it, however often that host had failed to found.

**Fix** (689d8fd). A founder tests its paths with full datagrams (`discovery/path_check.rs`). A daemon that has searched for long counts, at a random time, the hosts that answer it, and asks for their votes if they are a majority (`discovery/candidacy.rs`).

**Cost.** One round trip before each founding.

**Tests.** `founding::first_hosts_with_few_links_do_not_block_a_cold_start`, `first_host_that_loses_large_datagrams_does_not_found`, and the random schedule in `founding_faults.rs`.
