# 419: healthy daemons are suspended, and a lossy member stays

**Open.** This page states each fix that was tried, except for the burst (`bug-665-saturated-member-replaced.md`).

**Found by** a review of the journal's known limits, and by a run of `workloads/torvane-faults.toml` in which a pause suspended another daemon.

The tests are expected failures of the simulator suite, in `open_bugs.rs` unless another module is named.

| Symptom | Cause | Test |
| --- | --- | --- |
| Stalls of 50 to 200 ms on every host suspend or exclude a daemon. | The first stall cannot be distinguished from a pause. | `stalls_of_every_host_suspend_no_daemon` |
| A pause of holders suspends other daemons. In the test, the ring members receive no payload for 60 ms, and then all 9 followers pause. Each of the other 15 daemons is suspended or excluded. | They await payloads that only paused daemons have. | `pause_of_holders_suspends_no_other_daemon` |
| At a round trip of about 115 ms, a member's crash suspends or excludes a healthy daemon. | A channel that a failure had opened assumed a round trip of zero until its first answer. It now assumes that of the pings. | `crash_at_a_long_round_trip_suspends_no_other_daemon`, an ordinary test that had passed by chance. Of 90 seeds, 21 fail without the fix, and one or two with it, as described below |
| A ring member's full link demotes a healthy follower. Fixed. | With a stalled feed it reported only every 500 ms, and the leader counted five missed reports as loss. A follower may now miss six, so one with a full link is replaced up to 100 ms later. | `follower_faults::replica_with_a_full_link_loses_its_role`, an ordinary test that failed once an admission request had one more byte |
| A member that loses half of its entries, but no pings, stays on the ring. | The failure detector measures only pings. | `member_that_loses_half_of_its_entries_leaves_the_ring` |
| With followers, a leaf that loses 15% is suspended only after 1 to 2.6 s with 16 of 100 seeds, instead of about 0.7 s. | Its threshold includes twice the peak delay of its upstream's feed. In a traced run that made it 17 to 31 ms, and most of the leaf's repairs were faster. The attempts are below. | `lossy_leaf_is_suspended_within_1_s_with_any_seed` |
| A burst that fills every member's link replaces a healthy member, with 3 of 29 seeds. | Its queue stays longer than the others'. | `bursts::burst_replaces_no_member_with_any_seed` |

**Attempts for the lossy leaf.** Neither was kept. The last column is from 10 runs with a loss of 5% on every link.

| Threshold for a leaf that loses data | Seeds of 100 above 1 s | Longest | Runs that suspend a healthy leaf |
| --- | --- | --- | --- |
| Unchanged | 24 | 2.9 s | 0 |
| Every other delay counts once instead of twice | 0 | | 7 |
| Only the delay of the upstream's own path counts once | 3 | 1.7 s | 0 |

The second is a partial fix that changes the timing of many runs, and no whole simulation suite has run with it.

**The remaining seeds of the long round trip.** They change with the timing: 79 at first, and later 16 and 38. With seed 16, a healthy follower is demoted as slow just after the reformation.
Jitter gives it a delay of 3.6 ms, of which 2 ms are tolerated, and the median is zero at that time. By reading, most replicas have just cleared their samples for the reformation, and its report precedes that.
No fix was tried. The leader could ignore reports from before its epoch.

**Parts without a test.** On slow or loaded links, the waits after a failure exceed the documented ones (`failover.md`), and the audit's `degraded.toml` has failed on a loaded machine (`core-structure.md`). Neither was rerun.

**A stream without a sample.** At a round trip of 120 ms, requests prevented every round-trip sample of a new stream for over 0.8 s, so its healthy leaf was suspended after 0.1 s of silence. The pings' round trip now applies until the first sample, instead of the first answer.
`network_failures::ring_with_long_round_trips_reforms_after_a_crash` showed that once messages had 4 more bytes.

**A lossy replica that stayed for over 1 s.** `follower_faults::lossy_replica_loses_its_role` failed after the same change of size. By reading, the best of three peers sometimes has at most one loss outside its worst 20 pings, although 15% are lost.
A loss of 4% now counts if every peer has it over all 70 pings, and the median peer has 8% without its worst. The test's four cases take 0.6 to 0.8 s. The rule is still statistical, so another timing can exceed 1 s.
It can blame a replica that has had an outage while two of its peers are lossy.
