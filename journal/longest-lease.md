# One longest lease for the cluster

## Problem

A leader with a lease of 20 s was cut off, the other two hosts rebooted, and a candidate with 0.3 s was elected. Both had a token for 8.5 s ([bug 308](bug-308-two-leaders.md)).
Six fixes had passed ever larger tables of leases to the next generation, and the last caused [bug 1370](bug-1370-lease-of-other-elections.md). None could cover a reboot: the new cluster equals one that never had a leader.
Only a bound that is in the configuration survives that, and 1 h was too long to wait for.

## Design

No lease exceeds `max_lease_ms`, and no term starts for that long after a founding. The inherited table, its item for each change, and up to 700 bytes in each request for admission are gone. All alternatives below were rejected on paper.

**Hosts with different values.**

| Option | Result |
| --- | --- |
| Refuse a daemon that differs | Every change needs a stop of all daemons, and `Probe`, which carries such settings, must keep its encoding |
| Adopt a value once all daemons have it, like the timeouts | A cold start needs a majority with equal values, for a key that most clusters never use |
| Each daemon checks its own clients against its own file | Unsafe: the next founders need not include that daemon |
| Allow the lowest value of any daemon | Safe, but one outdated file deposes every leader |
| **Allow what a quorum allows, and wait for the highest value among the first quorum** | The two quorums share a host. No daemon is refused, and a reload changes the value |

The first version took that highest value only from the hosts of the current list. During a founding with two lists, the shared host can be in the previous list alone, so now every admitted daemon counts.

Renewals are checked too, at the candidate's daemon, so a term cannot outlive a decrease. A host whose file is lowered while such a term runs can still found with too short a wait. As with `suspicion_timeout`, the order of the steps is therefore documented.

**When the wait starts.** The first guess was the founding. But a ring of one can exist for seconds while the previous generation still orders renewals. So the leader measures the wait only under a quorum lease.
Starting it at the first client request needs no timer at all, but delays the first election of an idle cluster however old that is.

**How a candidate waits.** The sequencer already delayed a candidate by a lease message in another's name, which the libraries of 0.2.0 obey. A founding is now a removed candidate of every election.

| Length of that message's lease | Longest delay | Cost |
| --- | --- | --- |
| The whole wait, once, as before | Twice the limit, 10 s | |
| The remaining time | The limit | The sequencer needs a clock, and so a record every 100 ms |
| **An eighth, at each claim** | 5.6 s | Up to 8 failed claims for each candidate |

Holding the claims in the sequencer needs another bounded queue, and each would then be late and take one more lease.

**The error.** A library cannot know the limit at `join_election`, which works without a connection. `SEND_DENIED` would blame the access rules, so the capability `lease_denials` adds a frame with the limit.
Rust reports it as `InvalidArgument`, because a new variant of `Error` stops programs from compiling.

**Libraries before 0.2.0** sent agreed claims. The code that recorded their leases is deleted.

## Cost

A cluster has no leader for 5 s after a cold start. Each generation orders one more control record, and each admission has one more item. A message's path has one comparison more, only for lease messages.

## Tests

In `test_election.py`: `test_shorter_lease_waits_for_a_leader_of_an_earlier_generation` with a reboot, `test_no_term_starts_for_max_lease_after_a_founding`, `test_limit_is_that_of_a_majority_and_every_founding_covers_it` and `test_longer_lease_is_denied_until_a_reload_allows_it`.
The third fails if a founding waits for the lowest value instead, and `test_wait_after_a_founding_starts_once_no_earlier_generation_can_renew_a_term` if the leader measures without a quorum lease.
The simulator has no candidates, so these rules have no patch among its mutations.
