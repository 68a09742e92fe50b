# 2505: a host at a supported round trip never joined a ring of nearby hosts

**Found by** an independent test of the core (a model).

**Symptom.** Two sites with two hosts each, and a fifth host at 55 ms, kept a ring of 4. One site's failure ended the generation.

**Cause.** A learner had to reach a checkpoint within half a token timeout, 50 ms, including its round trip.

**Fix.** The round trip is allowed in addition, up to 65 ms, if the ring is incomplete or uneven and every other candidate has been tried. While a listed host is absent that waits for `removal_timeout`, so a rolling restart does not bring a distant host into the ring.

## What the property test found

It draws the domains, one distant domain, `leaf_only` hosts, non-voters, followers and restarts. Each row failed after the preceding fix. The first and the last kept a ring incomplete beside a free nearby host.

| Failure | Correction |
| --- | --- |
| A distant domain's hosts gave way to each other for ever, because their label fitted best | Learners that have given way, and their domains, rank last |
| The last untried distant host had a worse rank than the tried ones, so no alternative was ever excluded | That rank applies to a complete ring too |
| A ring of one never lets a transfer give way, and the limit of 2504 now gave it only distant learners | Such a transfer needs no exclusion of alternatives |
| A vacancy's transfer and a respread's transfer overlapped, so one distant learner always had the vacancy | No respread starts while a vacancy is open and a learner has given way |

By reading, a transfer also gave way only to a leaf, and not to a follower. It now does to both. 4,800 seeds then passed.

**Cost.** A distant member adds its round trip to the ordering, and stays on the ring when a nearby host returns after more than `removal_timeout`. Each distant candidate is tried for 1 s before one is accepted.

**Tests.** `label_spread::distant_host_joins_a_ring_that_needs_it` and `random_layout_reaches_a_tolerant_ring_after_each_restart` fail without the fix. `distant_host_does_not_replace_a_member_that_restarts` covers the wait.
