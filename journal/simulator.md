# The simulator

## Problem

Failures during a reformation, a catch-up or a snapshot transfer last milliseconds, and tests on real processes neither hit
them nor replay them. The core has no I/O, so a simulator can run the same code in virtual time.

    cargo run --profile simulation -p ordercast-sim --example campaign -- --count 100000
    cargo run --profile simulation -p ordercast-sim --example campaign -- --first SEED --trace events

A seed takes 50 to 80 ms of one core on average, on a shared 32-vCPU AMD EPYC virtual machine. A flat ring of 400 took 99 s.

## Campaigns of 100,000 seeds

Seeds 1,000,000 to 1,099,999 on f4a4425 took 246 s on 32 cores. None had a wrong order, a gap or a duplicate. Five failed otherwise:

| Seeds | Cause | Outcome |
| --- | --- | --- |
| 1024691, 1085481, 1064492 | The ring had lost its majority, so the notice was right. The check counted a crashed member as back once its process had restarted | The check is corrected |
| 1094336 | With `commit_copies` equal to the ring's size, a slow member delayed every commit. The leader, which reports first, then seemed to have applied least and was demoted. The slow member later cost the ring of two its majority | A member reports its `aru` unless it really is behind in applying |
| 1093479 | A flat ring of 400 under burst loss began a reformation that outlasted this seed's `removal_timeout` of 1.3 s, and lost its generation | Fixed later; see below |

A second reader found the first correction of the check too broad, because a fault of any leaf prolonged the excused stall. It now counts only faults of the ring's own members.

Seeds 2,000,000 to 2,099,999 on 82824f0 took 180 s. That run still had the broad check. None had a wrong order, a gap or a duplicate. Two failed:

| Seed | Failure |
| --- | --- |
| 2028915 | A restarted daemon was not admitted within this seed's `removal_timeout` of 0.8 s, amid further faults, so its new client got a notice. Presumably it waited out the 1 s trial of an offer from a member that then failed |
| 2095444 | A flat ring of 400 with 3% loss and a `removal_timeout` of 1.4 s had not formed after 14 s. It was not analysed further |

### The later campaigns

| Seeds | Core | Failed |
| --- | --- | --- |
| 103,000 from 3,000,000, in five runs | While it was changing | 3025468, 3206229, 3212575, 3239758 |
| 49 flat rings of 81 to 400, selected from 700,000 seeds | 8151914 | None |
| 4,000,000 to 4,099,999 | 85dc096 | 4039428, a wrong check |
| 5,000,000 to 5,099,999 | 85dc096, with that check corrected | 5060307 and 5068675, wrong checks |
| The same again | 85dc096, with those corrected | None |

None had a wrong order, a gap or a duplicate. Every seed below now passes and is a regression seed. A change to the core alters a seed's course, so that proves little, and the last column names the test that fails without the fix.

| Seed | Cause | Fix | Scripted test |
| --- | --- | --- | --- |
| 1093479 | When a loss on all links ended, a stale sample demoted a member | `lossy-members.md` | `loss_on_every_link_demotes_no_member_when_it_ends` |
| 1093479 | In an epoch's first rotation each member took the token to be far away, and deferred its input for up to 20 ms per hop | Count the hops from its index | `first_rotation_of_a_large_ring_waits_for_no_deferred_input` |
| 2095444 | A proposal of 400 members to 99 voters overflowed a transmit queue of 256 KiB, and each retransmission lost the same fragments | Send it in paced bursts | `large_ring_reforms_through_a_shallow_transmit_queue` |
| 2028915 | A joining daemon kept asking a contact that had failed. The trial was 267 ms in this seed, not the presumed 1 s | The same request goes to another member after 100 ms | `joining_daemon_replaces_a_contact_that_has_failed` |
| 3025468 | A storm of repair requests in a ring of 330 | `ring-repair.md` | `loss_that_grows_with_the_traffic_causes_no_repair_storm` |
| 3025468 | A reformation that met a failing repair dropped its promotion, and each new epoch caused that loss again. The wrong guess was a slow member | Keep the planned members | `promotion_that_meets_a_failing_repair_keeps_its_learner` |
| 3206229 | The founder sent 399 snapshots at once, and lost its quorum | `member-replacement.md` | `founder_of_a_large_ring_keeps_its_leaves_during_their_transfers` |
| 3212575 | A quorum that depended on a restarted daemon did not wait for other leases | `quorum-lease.md` | `quorum_that_depends_on_a_restarted_daemon_waits_for_other_leases` |
| 3239758 | An upstream's bad link suspended a healthy leaf, and a retention limit of 94 KB removed it 43 ms later | 8 MiB beyond the limit while it acknowledges | `retention_limit_removes_a_leaf_only_after_it_has_stalled` |

A real flat ring showed one more: with a rotation above 200 ms, a suspended leaf was moved to another upstream before any could order its acknowledgement. The limit now includes the token timeout.

The checks changed five times, and `independent-check.md` has the review of each:

- A ring that has lost too many members is excused only until enough of its voters have returned, and a member counts as restarted only after a recorded crash or stop.
- That rule took a member that was paused during its graceful stop for lost (seed 4039428). It can return.
- It also took a member that the ring had excluded meanwhile for a voter that had returned (seed 5060307).
- In seed 5068675 the founder lost power at the instant of its first promotion, and the decision was dropped in flight. The check now excuses a power loss that leaves no ring member. This is a relaxation.
- In seed 3212575 the two generations alternated and did not overlap. A restart now ends a generation's interval, if every other generation has lost its quorum. This is a relaxation too.

### The campaigns after the new lease

One seed in 16 now restarts a majority behind the partition of a ring that has been slowed (`quorum_faults.rs`). Select them with `--first 1 --step 32`.
The old lease fails 28 of 1,000 such seeds. Without the wait of a resumed daemon, 5 of 2,000 fail. None of 2,000 detects a lease that is dated from a late promotion, so only a scripted test covers that.

| Seeds | Core | Failed |
| --- | --- | --- |
| 65,000 from 5,200,000 and 25,000 with two generations, in eight runs | While it was changing | None |
| 6,000,000 to 6,099,999 | e69a0cc, and again 2dd933f | 6067270 |
| The same, with that check corrected | 2dd933f | None |
| 6,100,000 to 6,199,999 | 0f978ee | 6143046, 6158428 |
| 6,200,000 to 6,299,999 | 1c8776c | None. The run was cut off before its slowest seed had ended, so all 185 clusters of over 80 daemons and the last 60 seeds were repeated singly. Seed 6282653 took 174 s |

None had a wrong order, a gap, a duplicate or two generations that ordered at once.

| Seed | Cause | Outcome |
| --- | --- | --- |
| 6067270 | A daemon had failed six times, so its promotion waited 22.6 s. The check allowed 20.6 s for a complete ring | The ring may stay incomplete until the backoff of the missing members ends. The first form let any daemon's backoff excuse it, and was narrowed after a review. This is a relaxation |
| 6143046 | 400 daemons under burst loss took 1.9 s to their first quorum, and `removal_timeout` was 0.8 s. The notices to early clients were right | A cold start of up to 5 s excuses them, if it outlasts `removal_timeout`. This is a relaxation |
| 6158428 | Two members of five lost 80%. Each was the other's reference in the probe, so a healthy member was excluded, and removed during the stall that followed | A member that loses half of its replies, beside one that loses none, is now the verdict. With two such members, a healthy daemon was blamed in 92 of 100 runs at 80% outbound loss and is now in 21. For both directions it is 26 and 3, and for 50% outbound 6 and 4 |

`lossy-formation.md` has seed 8000674.

`late_entries_on_a_flat_ring_of_400_cause_bounded_repair` runs only on request, and had been failing unnoticed with 44,423 retransmissions against a limit of 20,000. About 21,000 were the learners' repairs during its setup,
which it no longer counts. The rest was a defect. No entry was committed between a snapshot and its first checkpoint, so the member whose entries were 900 ms late counted as ready twice more, and each reformation of 400 members cost 5,000 to 11,000 repairs.
A daemon that has failed must now apply an entry beyond its snapshot, and 31,750 became 12,162.

### The campaigns with slow links

A fault can give single hosts their own transmit rate and queue. No host counts as faulty for it, so it excuses no disconnect.
One seed in 32 now loads a ring of 2 to 9, slows up to half of its members' links, and injects faults when a share changes (`slow_link_faults.rs`). It ends with the general
schedule, or with a second generation. Select them with `--first 22 --step 32`. No regression seed has that remainder, so each keeps its schedule.

Such a run takes about 0.7 s of one core. In 1,000 of them, a share changed 3,480 times in 982 runs. A temporary counter in the sequencer showed that 1,177 of those changes moved a leaf, nearly always only one.

| Seeds | Core | Failed |
| --- | --- | --- |
| 6,300,000 to 6,344,999 | d92fbb9 | 6324817 |
| 37,000 others | 7b27968 and the code just before it | None |
| 6,700,000 to 6,799,999 | 5bd6424 | 6733526 |
| 6,800,000 to 6,899,999 | 829c752 | 6896669 |
| 6,900,000 to 6,999,999 | 5d4f5af | 6946518 |
| 7,000,000 to 7,099,999 | 76783dc | 7002966, 7033718, 7036790 |
| 12,000 with slow links, from 9,300,022 | b7a1ede | [9539734](lossy-members.md#beside-a-full-link) |
| 7,200,000 to 7,299,999 | c9f4436 | 7254648 |
| 7,300,000 to 7,399,999, and 8,000 with slow links from 9,700,022 | de013f5 | None |
| 7,400,000 to 7,499,999 | 7578d65 | 7487871 |
| 7,500,000 to 7,599,999 | 1289ed2 | 7544458 |
| 7,600,000 to 7,649,999 | 1bf6181 | 7646998 |
| 7,800,000 to 7,899,999 | ee58b4f | None |
| 65,000 from 7,900,000, stopped for the next fix | 81a0b5a | None |
| 8,100,000 to 8,149,999, and 3,000 with slow links from 11,000,022 | 6ef33b5 | 11020054 |
| 25,000 from 8,200,000, stopped for the next fix, and 3,000 with slow links from 11,200,022 | d069cbb | None |
| 8,300,000 to 8,314,999 | cde6e4c | None |
| 8,400,000 to 8,499,999 | 8ead978 | 8455067 |
| 8,500,000 to 8,599,999 | e1f78ac | None |
| 8,600,000 to 8,699,999 | 1cb7496 | 8695392 |
| 8,700,000 to 8,799,999 | 37e32c9 | None |

In seed 6324817, two exclusions in a row stopped the token of a flat ring of 400 for 1.0 s. A daemon that started meanwhile was not admitted within its `removal_timeout` of 0.8 s, so its client's notice was right.
The check now excuses a new process whose whole first `removal_timeout` is covered by exclusions of under 7 suspicion timeouts each. This is a relaxation. It applied to none of 15,000 other seeds.

In seed 6733526 (P10.3), four of nine links were full and dropped datagrams. A repair failed and the probe identified no lossy member, so the reformation excluded both sole holders of the entries as silent.
One was the healthy leader, which was suspended for 0.35 s. Such members have answered, and now become active leaves. The healthy one still leaves the ring.
Without that change, `sole_holders_of_entries_leave_the_ring_without_a_suspension` counts two suspensions.

In seed 6896669 (P6.4), a generation was replaced while a daemon was paused for 17 s. The daemon then waited a `removal_timeout` for it, and gave `no_quorum` to clients that had connected after the pause.
That is within the guaranteed time, and the notice was right, but the check saw no fault in those connections' lifetimes. It now counts that wait as part of the fault, which is a relaxation.
Not built: letting the new generation tell the daemon at once. Generations have no order, so a stale one could then disconnect the clients of a current one.

In seed 6946518 (P6.4), a ring member lost every large datagram that it sent, but stayed on the ring. One of its leaves was suspended, and never learned of that, because the item waited behind a gap.
It still heard heartbeats, so it asked no other member, and was removed. A leaf now also asks after 25 unanswered requests for one gap, and is resumed after 0.4 s.
Without that change, the leaf's clients are disconnected in `leaf_with_an_unrepairable_gap_resumes_under_another_upstream`. The test needs a light load of small messages: under the default workload, the old code also recovered, after 1.5 s.

In seeds 7002966 and 7036790 (P6.4), a ring of 3 demoted a healthy member for loss just as another crashed, and the generation ended. In seed 7033718 (P10.3), a pause also got the member with a full link excluded.
[All three are fixed](lossy-members.md#beside-a-full-link). They are rare: 8,000 further seeds with slow links passed on the same code.

In seed 7254648 (P6.4), the leader of a ring of 3 received no entries. Its successor asked it, or by chance itself, ten times for a lost one, so the third member counted as a sole holder and was demoted.
The remaining two had no majority until the fault ended. The seed fails on 76783dc too. Sole holders now stay unless most of the others can reach the cut.

In seed 7487871 (P10.2), every copy of a decision was lost, and its coordinator paused. The excluded member had seen the new ring in its stream and retired, so the other two of four had no majority.
The seed fails on 76783dc too. Such a member now votes until it has the decision, for at most `removal_timeout`. Not built: a later retirement, which would keep its stale sequencer answering other daemons.
That fix left out a member that retires two epochs behind, which lost its vote with the first missed decision. It now votes in any epoch that lists it. Without that, `excluded_member_votes_in_an_epoch_that_it_has_missed` stalls.

In seed 7544458 (P6.4), a partition of 103 ms in a cluster of three ended just before the reformation, which removed the healthy successor for a broken link.
The same member was partitioned again at that moment, so the ring of two had no majority, and clients got `no_quorum`. The seed fails on 76783dc too.
The first idea was a rule against removals that leave no tolerance. The trace showed a narrower cause: the successor had long had the token, and only its acknowledgement was lost. The report was stale, as it could be in a ring of any size.
A member now retransmits its token at its first promise and afterwards, and a report is withdrawn if the successor's replies to the probe show the token. The ring then keeps all members.
The first version excused any outage after 8 rotations of an epoch. An independent reading showed that a member which paused for 115 ms every 315 ms then stayed on a ring of nine:
30 reformations in 10 s instead of 2, and 21% of deliveries over 50 ms instead of 4%. One outage per `removal_timeout` is now excused, which gives 3 and 5%.
The seed still failed with that alone: background loss took a few of the successor's 48 replies, so the probe called it lossy. A member whose link is excused must now lose a third of them.
Of 120 partitions of 100 to 160 ms in a ring of three, 6 demoted a healthy member before, and none after. In a ring of nine, none did on either code. A lost retransmission can still leave the report standing.
A link that loses 70 to 80% between one pair of members can stay longer: 4.2 s instead of 1.7 in one run.

In seed 7646998 (P10.2), 10 of 18 daemons restarted behind a partition and founded a generation, whose only ring member crashed 6 ms after its quorum. The other nine waited a `removal_timeout` for it, as the guarantees state.
Without them the old generation had no quorum either, so one of its daemons gave `no_quorum` after 2.9 s. The notice was right, but the nine returned in time for the other daemons, and the check expected that generation to end.
It now counts such waiting daemons as faulty until the first one leaves, if a crash took half of their ring, their generation ended, and they are at least half of the hosts. This is a relaxation.
An independent reading found that this also applied to 17 of 400 ordinary seeds, and hid an unexplained disconnect in the next generation in 4 of 6 scripted runs. An earlier generation must now also survive the run.
Seed 11020054 has the same course, but the lost ring's other member served its leaves for another 0.3 s, so they left too late to be counted. Only the first to leave now has a deadline, since the excuse ends with it.

In seed 8455067 (P6.4), a ring member delayed 80% of its datagrams by up to 1.7 suspicion timeouts, and stayed on the ring. Two of its healthy leaves were suspended as lagging,
and removed at the seed's `retention_bytes` of 41,784. Their clients got a notice, and there was no wrong order, gap or silent loss. The seed passes on f4a8c2a, but the defect is older.
With that fault scripted for 8 s on a ring of five with 12 leaves, the member stayed in all 64 runs on both commits. At 4,000 sends/s, all 32 runs blamed a healthy daemon, and the longest wait had a median of 4.8 s.
At 1,000, 6 of 32 did before and 3 after. With the default retention, none of these runs failed the check.
Its streams took reordering for loss, which also hid the delay from the leaf shares. [Such a member now leaves the ring](lossy-members.md#random-delays), after 0.6 s in the scripted runs.
With that rule, 20,000 seeds from 12,100,000 and 1,000 slow-link seeds from 12,200,022 passed. It fired only once in them, so they show that it does no harm, and `random_delays.rs` shows that it works.

**Seed 8695392 (P6.4)** failed on e1f78ac too. A member of a ring of three lost all of its streams' datagrams, and then half of its others. It suspended its two healthy leaves after 6.6 suspicion timeouts,
and another member reached the first after about 10. The seed's `removal_timeout` is only 9, so their clients got `no_quorum`. With that wait doubled, the seed passes. The default is 100.
Moving a leaf at once if it reports a silent upstream, and never sending that request to the upstream itself, saved only one of the two. Neither change was kept.
[The campaigns with followers](#the-campaigns-with-followers) have the fix.

In the campaign on 5bd6424, a share changed 14,341 times in 3,119 runs, and 755 runs replaced a slow member. All 29 mutations were detected on 5bd6424, and again on 5d4f5af. All 31 were on de013f5, and again on 8ead978.

| Finding | Evidence | Outcome |
| --- | --- | --- |
| Leaves returned to a slow member all at once | Every 50 s, with 331 refusals | They are divided exactly |
| Distant leaves starved a near one of the common limit on bytes in flight | A wait of 658 ms instead of 98, at a round trip of 40 ms | All streams have the limit of the longest path |
| A leaf's pause changed a share | The leaf took 450 Mbit/s, and its catch-up filled its new upstream's link for 0.7 s | The decision was right. The test now allows that one change, which is a relaxation |
| The first rule never fired under backpressure, because a throttled rotation carries no bytes and so counted as a light load | A share changed in 46 of 300 runs | The load is judged by the waiting records: 982 of 1,000 |
| A tail-dropping member gets a healthy one demoted for loss | 9 of 400 runs, against 10 for the slow member. The five that were traced are rings of 3 | [Fixed later](lossy-members.md#beside-a-full-link) |

**Wrong guess:** that the slow member caused the hundreds of Mbit/s of drops in `full_links.rs`. While the backlog drains, each of the eight fast members drops 100 to 160 Mbit/s at its queue of 4 MiB, mostly of its streams.

By inspection, a random run can hardly show two generations that overlap for want of a moved leaf's wait: over a sixth of the hosts would have to move while they are unreachable. A scripted test checks the wait itself.

### The campaigns with followers

Each seed below passes on a later commit only because its course has changed. Each was therefore traced on the commit that the table names.

| Seed and commit | Cause | Fix | Scripted test |
| --- | --- | --- | --- |
| 101523 on 954f290 | A crashed leaf's first acknowledgement arrived after 488 ms. As the stream's only sample it became the shortest round trip, which added 1 s to each timeout. The leaf was resumed, and blocked its successor's admission | A long first sample counts only if the next confirms it | `late_first_acknowledgement_does_not_resume_a_crashed_leaf` |
| 108383 on 954f290 | Each admission repeats every unreleased safe payload. Those items share one body, but each counted it: 16 of the 19 MB. The first guess was a lagging follower | They count it only once the archive has copied it | `admissions_do_not_multiply_the_retained_bytes_of_a_safe_message` |
| 30385 on 614c0ad, with `MIN_BROADCAST_HOP_TIME` = 0 | The threshold only set the course. Full backups refused a 1 MB message silently, and each cost a timeout of seconds | 0018820, with which that commit passes | `large_message_that_the_backups_refuse_does_not_wait_for_timeouts` |
| 8695392 on 1cb7496 | Leaves gave `no_quorum` although members of a ring with a quorum received their requests for another upstream | A member answers such a request, and the leaf then waits for its move or its removal | `leaf_that_reaches_a_ring_with_a_quorum_waits_for_its_removal` |
| 24004694 on 2dd0c97 | A late datagram of a removed replica opened its link again, far beyond the receiver's window | Only a present or later term opens a link | `late_datagram_of_a_removed_replica_opens_no_link` |

### The campaigns with exchanges of roles

All hosts had equal scores, so no random run exchanged a role. From seed 100,000,000, each multiple of 3 now gives every host a speed that changes every 1 to 6 s, by a factor of up to 64. Lower seeds keep their course.

| Seeds | Runs with a surplus follower | Failures |
| --- | --- | --- |
| 4,500 of all kinds | 278 | 0 |
| 400 with faults of followers | 347 | 0 |
| 1,700 with `--operations` | 83 | 2 |

One was [2204](bug-2204-history-delays-a-majoritys-restart.md). The other, 100000191, has no follower, and is a gap in the checker's excuses. Two of four daemons paused for 14 s, and the other two restarted. The paused ones then waited `removal_timeout` for their lost generation, as documented,
and a client that connected meanwhile got `no_quorum`. `find_late_abandonment` excuses that only if another generation was founded during the pause, for which two hosts are too few. The excuse was not widened.
The seed has since taken another course. Its schedule is now an expected failure of [417](bug-417-replaced-generation.md), because the daemons could know of the lost ring and hold the hello.

### The retention check

It allowed 64 MiB beyond `retention_bytes`, and the largest excess in 15,000 seeds was under 6 MiB, so it could not fail. It now allows 16 MiB. The log, whose largest size was under 8 MiB, has its own limit of 56 MiB.

The 16 MiB hold for the simulator's workloads, and are no bound of the product. That is 8 MiB, plus what is ordered until the next compaction, plus up to 96 MiB for active daemons.
At 16 MB/s and a limit of 8 MiB, a paused leaf raised `retained_bytes` to 9.6 MiB.

## Design

| Decision | Rejected alternative (not built) | Reason |
| --- | --- | --- |
| Safe payloads carry markers in up to 32 sections, and the network scans each datagram for them | Ask the node what it holds | It shows that the bytes arrived, whatever the node believes |
| Faults follow a datagram kind or an event | Only random times | Most protocol steps last one round trip |
| Each seed uses a random subset of the fault kinds | A uniform mix | Frequent crashes hide what needs a long life |
| 35% of general seeds confine faults to a tolerated set of hosts | Faults anywhere | With faults anywhere, almost every disconnect has a cause, so stalls go unnoticed |
| Each process has its own clock origin, CPU time per iteration and a bounded socket buffer | One clock and instant nodes | It exposes comparisons between clocks, busy loops and bursts |

It does not cover the daemon's I/O layer: encryption, client queues, the wall clock and descriptors.

## Random faults were too weak

The first schedule drew independent faults. It found the liveness defects below, but it rarely noticed a removed safety
rule. So 40% of the seeds now keep a small ring reforming while they drop or delay chosen messages
(`reformation_faults.rs`), and a node counts a decision that contradicts what it knows as malformed, which fails the seed.
The two changes were made together and not measured separately.

`crates/sim/mutations/run` removes one rule at a time and requires `cargo test -p ordercast-sim` to fail.

| Patch | Failing seeds of 500, first schedule | With both changes | Detected in `cargo test` by |
| --- | --- | --- | --- |
| `partial-window` | 1 | 19 | `first_token_holder_of_an_epoch_commits_nothing_alone` |
| `no-coverage` | 5 | not run | `majority_waits_for_a_holder_of_the_committed_entries` |
| `no-catch-up` | 0 | 1 | `promoted_members_do_not_vote_before_they_hold_the_cut` |
| `stale-entries` | 1 | 11 | `late_entry_of_an_earlier_epoch_fills_no_gap` |
| `no-truncation` | 0 | 0 | `member_that_missed_a_decision_serves_no_discarded_entry`, on 4 of its 12 seeds |
| `early-accept` | 0 | 1 | `no_decision_depends_on_entries_that_one_member_holds` |
| `no-adoption` | 0 | 24 | The quick seeds |
| `token-after-promise` | 176 | not run | 6 tests in `log_safety` |
| `no-deduplication` | not run | not run | 5 tests in `log_safety` |
| `no-safe-wait` | not run | not run | 6 tests in `log_safety` |
| `no-lease` | not run | not run | 2 tests in `daemon_faults` |

Seven more patches were added later:

| Patch | Detected by |
| --- | --- |
| `early-refusal` | The check of each refusal, in several tests |
| `dropped-promotion`, `early-removal` | The tests of seeds 3025468 and 3239758 above |
| `no-voter-wait`, `no-resumption-wait`, `late-promotion`, `no-takeover-limit` | Tests in `quorum_lease` |

All 18 were detected on 2dd933f. One more let a leader order in an epoch's first rotation. The old lease failed its test, but the new one is limited at each epoch, which makes that rule redundant.
The patch survived, and showed that this limit had no test. `no-takeover-limit` replaces it.

Four patches came with the slow links:

| Patch | Detected by |
| --- | --- |
| `no-move-wait` | `quorum_that_depends_on_moved_leaves_waits_for_their_lease` |
| `no-relief` | 6 tests in `full_links` |
| `no-new-path-allowance` | `leaf_whose_path_to_a_promoted_member_stalls_stays_active` |
| `late-removal` | Both tests of the retention limit |

A ninth patch in the first campaigns let a new epoch inherit its leader's commit window. No seed failed, and by inspection none
can: the leader's own old `aru` stays in the window until the window has been replaced, and it is at most the cut. The patch
was dropped. The model check covers the variant that inherits the last token's window.

The test for `no-truncation` first had one seed, and stopped failing after a later change to the core. Only a rerun of the
script showed that, so run it after changes to `ring/` or `reformation/`.

## Defects found in the core

No seed has shown a wrong order, a gap or a duplicate.

| Defect | Found by | Fix |
| --- | --- | --- |
| A ring that resumed from a pause ordered messages beside a newer generation | Seeds 803, 1247, 1539, 2781, 3047, 18195, 43560 | `quorum-lease.md` |
| One member that lost its large outbound datagrams stalled the ring until every client was disconnected. It had the highest `aru`, so each proposal needed entries that nobody could fetch | Seed 1560 | The coordinator omits such promises if the rest is a quorum |
| The same, when that member's own repair was failing too | Seed 11815 | Use the lowest stuck `aru` that gives a quorum |
| A throttled ring of one used a whole core | Seed 112 and 13 others | Visit once per millisecond |
| A daemon that answered a stale offer waited 1 s for an admission that could not come | Seeds 484, 1938 | The contact refuses the join |
| Two generations that were founded at once split the daemons for 3 s | Seeds 3680, 5712 | Give up on one that stops growing without a quorum |
| A flat ring of 347 did not form within 14.5 s. The presumed cause: an admission outlasted the joiner's timeout, and each new attempt evicted the last | Seed 40291 | The contact confirms a queued join. The seed passes, but any change alters its course |
| A member that missed its exclusion stayed in a dead epoch | Seed 13596 | Retire when its stream shows a later ring |
| Behind an MTU black hole, a stream advanced in 4-byte segments | Seeds 28925, 30264 | Ignore window openings below 2 KiB |
| An idle daemon refused sends at a 32nd of its buffer after a host list change | Review, then seed 200407 | Only client requests count towards the age |
| In an idle cluster, a healthy suspended daemon with a long backoff did not resume. It looked stalled, and each move to another upstream restarted its wait | A scripted test | A current daemon repeats its acknowledgement |
| The backoff before promotion counted every failure in a daemon's lifetime | Review | It restarts after 2 minutes without one |
| A leaf whose large datagrams did not reach its upstream got no diagnostic | Review | Suspend it with `large_datagrams_lost` |
| A member with outbound loss had a healthy member demoted, and one that could not pass the token excluded its successors in turn | A scripted test, and the trace of seed 18195 | Demote at 2.5 times the others' loss, not 1.5. A repeated reporter of a broken link is excluded itself |

## Wrong checks

| Symptom | Cause and correction |
| --- | --- |
| Both sides of a partition ordered messages (seeds 95, 137) | Replayed datagrams bypassed the partition. They now pass the link rules |
| Generation A ordered again after B (seed 1862) | Restarted daemons formed B, restarted again and restored A's quorum. The two never ordered at the same time, and daemons without a disk cannot prevent it. An interval now ends at a loss of quorum |
| One failure disconnected everybody (seed 2266) | The founder failed before its first promotion. The tolerance is now that of the ring at the time of the fault |
| A disconnect after recovery (seeds 789, 18601) | The last fault had already ended the generation. The drain may start once more |
| No final message (seed 200290 and 4 others) | A daemon at `max_membership_count` refused the drain's join. The drain now uses direct messages |

Four limits in the scripted tests were guesses that the design contradicts, and were replaced. The log keeps 2 MiB by design,
not 1 MiB. A promotion that spreads the ring blames nobody. A blocked pair without a spare daemon had 14 reformations in
20 s, not 12, because each end has its own backoff, so the test now checks the backoff itself. A host that loses 80% of its
inbound datagrams delayed safe messages by 1.2 s, not 1 s, because a daemon that still answers is suspended only at a lag
of 1 s.

## Review of the relaxed checks

The relaxations were reviewed afterwards, independently of their author. The first values of the four limits were never
committed, so they are taken from the paragraph above.

| Relaxation | Verdict |
| --- | --- |
| Log of 2 MiB, not 1 MiB | Accepted. The requirement is flat memory, and the limit equals `LOG_TAIL_BYTES` |
| A promotion blames nobody | Accepted. It starts no backoff, and a member that it drops as silent still counts through its suspension |
| Blocked pair: the backoff, not 12 reformations | Partly accepted. 12 was a guess, but the first 10 s had no limit left. The total is now at most 21: one exclusion, and 5 attempts by each end |
| Wait of 1.5 s, not 1 s, at 80% inbound loss | Rejected. The lag of 1 s came from the implementation, and the design suspends sooner. Other seeds exceeded even 1.5 s. The limit is 1 s again |
| A lossy member may have healthy ones excluded or suspended (relaxed twice) | Rejected. Healthy daemons must not be blamed. The test now allows only the lossy member, at every loss rate and on 5 seeds |
| Any restart excuses an overlap of generations | It was too weak, and its replacement is accepted: the checker tests each period between restarts. It misses an alternation that an unrelated restart splits, but the simulator's own check needs a loss of quorum to excuse one |
| P5.1 against the dynamic send buffer limit | The first change compared the node's limit with itself, and could not fail. Its replacement, `check_refusal`, is accepted: it derives the documented limit from the clients' requests. It skips the age test while a closed connection has unordered requests. The patch `early-refusal` targets it |

Four changes to the core followed:

- Before it excludes one end of a link or a sole holder, the coordinator sends 48 requests to each suspect and to two
  other members, and excludes the one that loses them. Each request is a datagram of its own: the daemon's replay window,
  which the simulator lacks, would drop copies of one.
- A member whose tokens or repairs need several attempts waits 4 times as long before it suspends a leaf. Token
  retransmissions alone did not reveal inbound loss (3 of 50 seeds failed).
- A daemon that alone lags, and that requests missing ranges, is suspended at 4 times the silence limit.
- After a ring change, a member could address half of its repair requests to itself, by a sender index of the previous epoch.

Seeds 0 to 19, with the loss at one ring member. The last column includes other changes to failure detection.

| Daemons, ring, loss | Runs that blamed a healthy daemon, before | After |
| --- | --- | --- |
| 60, 5, 15% outbound | 1 | 0 |
| 60, 5, 50% outbound | 5 | 1 |
| 60, 5, 80% outbound | 17 | 0 |
| 30, 9, 80% outbound | 18 | 0 |
| 60, 5, 80% inbound | 1 or 2 | 0 |

With 15 daemons and 80% inbound loss at one, 37 of 60 runs had a wait above 1 s or a wrong blame. Now the longest wait is
920 ms, and one run has a wrong blame.

Three failures remained:

- Seed 15 at 50% outbound loss: the earlier suspension hits a healthy leaf of the lossy member. Requiring that no other leaf
  of that member reports loss gave 0 of 20, and is now in the core.
- Seed 8 with 15 daemons, at 80% inbound loss on member 5: a token timeout excludes a healthy member as silent, presumably
  because the lossy member coordinates and loses its promise. Delaying a lossy member's timeout did not help. With repeated
  `Prepare` requests this seed passed. That is now in the core too.
- Seed 0 at 80% inbound loss, after a later change to the intake of records: the lossy member's healthy successor is demoted
  as slow. The probe does not run for that reason of a reformation.

## Waits in virtual time

The longest wait among clients of unaffected daemons, with default settings, a round trip of about 0.5 ms and 2,000
operations per second. `cargo test -p ordercast-sim -- --nocapture` prints them.

| Fault | Longest wait |
| --- | --- |
| A leaf pauses or crashes | 7 ms without safe messages, 103 ms with them |
| A ring member pauses or crashes | 133 ms among 30 daemons, 125 ms among 400 |
| A graceful stop | 8 ms |
| Four daemons, or one of three failure domains, crash | 227 ms |
| A minority with 4 ring members is partitioned, in either direction or both | 230 ms |
| An MTU black hole at one to three daemons | Up to 543 ms |
| Multicast stops | 52 ms |

## Known limits

- On a flat ring of hundreds under heavy loss, the last learners are promoted a few at a time, over several seconds.
- Heavy loss at one member blamed no healthy daemon in 800 runs. With two such members of five it still does.
- A member whose delay is constant from its promotion on looks like a long path, so it keeps its share and stays on the ring.
- A guest that moves to another upstream gets no wait, even if a new host list makes it a voter within the lease. This follows from reading the code.
- Two of 26 variants of seed 8000674 fail on notices during the cold start. In the one that was traced, the notice was right.
- A generation tolerates fewer failures while its ring is incomplete, and none between its founding and its first promotion.
