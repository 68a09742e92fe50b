# 1370: a candidate waited for the lease of other elections

**Found by** the design of the fifth fix of [bug 308](bug-308-two-leaders.md) (a model), whose cost it is.

**Symptom.** At least 64 elections have a longer lease than a candidate, and a new generation starts. The candidate waits for up to twice the 64th longest lease, although its own election never had that lease.
After over 4,096 removals within one lease, the same holds for the median of their leases.

**Cause.** A full table replaces the omitted leases with one upper bound for all elections.

**Why the fix stays.** A table of bounded size cannot tell an omitted election from one that never existed. So it must either delay both, or risk two leaders in the first. Elections with one common lease have no delay.

**Failed attempt.** With 1,024 entries, five daemons on loopback formed a new generation after 1,000 elections, and a candidate had no delay. But each first claim sends the whole table to every leaf.
Those claims took 9.0 MB instead of 1.5 MB with two leaves, which extrapolates to 1.5 GB for 400 daemons, and the delay returns with 1,024 elections.

| Option, not built | Drawback |
| --- | --- |
| Every lease in the request for admission | With 1,000 elections it takes at least four full datagrams, so a lossy path could keep a daemon out of the cluster |
| A Bloom filter of the omitted elections | One that fits the datagram is nearly full with 1,000 elections, and the delay would depend on an election's name |
| Each founder submits its whole table after its admission | It would work. It needs incremental items, a record type, and a rule that defers claims until each founder's table has arrived |

**Test.** `test_leases_of_other_elections_delay_no_claim_in_the_next_generation` passes with 63 elections, and is an expected failure with 64.

**Fix.** [`longest-lease.md`](longest-lease.md) deletes the inherited table. Every founding now delays every election, but by at most `max_lease_ms` and an eighth, instead of up to two hours.
