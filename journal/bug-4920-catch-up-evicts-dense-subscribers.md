# 4920, 4924: the eviction of dense subscribers hit fast readers

**Found by** an independent test of the fix of [3006](bug-3006-flood-to-prefix-subscribers.md) (a model).

**Symptom.** After a pause of the senders' daemon for 5 s, all 500 fast subscribers of a prefix got `slow_reader` (4920). A flood to 500 subscribers also disconnected the only subscriber of another prefix (4924).

**Cause.** The limit of 1 s for a backlog also applied to the burst after a delay. The eviction compared single clients' bytes, although the number of copies had caused the overload.

**Fix.** The limit grows by twice the delay that an origin has just reported. If the copies for dense subscribers have eight times the stream's bytes, only those subscribers are evicted.

**Cost.** Senders that report a delay also postpone the eviction in a flood, unless the upstream reports a growing backlog. That report ignores delays, so by reading a catch-up of over 4 MiB can still evict subscribers.

**Tests.** `reported_delay_extends_the_limit_of_only_its_own_backlog` and `subscriber_of_another_prefix_is_a_candidate_only_if_dense_copies_do_not_dominate`.
