# 417: slow rings, blocked restarts and short removal timeouts

**Open.** No fix was tried after 1f108d6.

**Found by** a review of the journal's known limits and of the simulator's failed seeds.

The tests are expected failures of the simulator suite, in `open_bugs.rs` unless another module is named.

| Symptom | Cause | Test |
| --- | --- | --- |
| A ring whose rotation is too slow for its lease orders nothing, also after a reload of a longer `suspicion_timeout`. With 9 members, `commit_copies = 1` and 40 ms of delay on every link, a client's sends were not confirmed in the 20 s after a reload of 500 ms. A cluster that started with 500 ms ordered, with 8 of 8 seeds. | The new timeout must itself be ordered under the old lease. A lease that grows by itself was found unsafe earlier (`quorum-lease.md`). | `reload_of_a_longer_timeout_repairs_a_slow_ring` |
| A daemon that restarts with another host list cannot restore a quorum. | It counts only once its list is ordered, which needs that quorum. Since the fix of [842](bug-842-undone-change-revives-generation.md), the proof of continuity may make that rule unnecessary after a generation's first quorum. That is left to try. | `generation_continuity::daemon_that_restarts_with_another_list_restores_the_quorum` |
| A daemon whose generation was replaced during its pause disconnects even the clients that connect after the pause. | Generations have no order, so it stays in its own for `removal_timeout`. | `daemon_whose_generation_was_replaced_during_its_pause_serves_a_new_client` |
| A healthy leaf of an upstream whose stream datagrams are lost is removed. That happens with a `removal_timeout` of 300 ms, and with none of 8 seeds at 500 ms. | The removal precedes the leaf's move to another upstream. | `short_removal_timeout_disconnects_no_leaf_of_a_faulty_upstream` |

**Parts without a test.**

- Seed 50003654 disconnected a daemon that had returned in time. It passes on cd8798c, with and without bulk clients. The cause was never traced, so the seed may only take another course now.
- A lossy flat ring of hundreds can form more slowly than `removal_timeout`, and then disconnects early clients (`lossy-formation.md`). That showed in 2 of 26 variants of seed 8000674, each of which takes about a minute. They were not rerun.
- A majority waits `removal_timeout` for a crashed ring of one (`simulator.md`). That was not rerun either.
