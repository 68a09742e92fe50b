# Fault tests that changed after 3ef1fb0

**Problem.** When a fault test fails, the system is fixed, and the test keeps its limits, timing, workload and seed. A wrong test is replaced with one as strict, and a test is removed only with its behavior.
The fixes of 0.3.0 replaced the stop, the inherited leases and the placement of roles, so many expectations had to change. A test that is edited with the code that it tests can lose a check unnoticed.

**Method.** A separate review, by a model that wrote none of the changes, read the diff of all tests, the simulator, the checkers and the mutations. A script compared the body of every test function at 3ef1fb0 and 6d947845, because the authors' lists could omit some.
A result is *as strict*, *required* by the design of a fix, *restored* after it had been weakened, or *weaker*. Tests that only lost `should_panic` or `xfail`, or followed a changed signature, are not listed.

## Stops and backlogs

| Test at 3ef1fb0 | Change | Replacement | Result |
| --- | --- | --- | --- |
| `graceful_stop::stop_during_a_partition_reports_whether_its_sends_were_ordered` | The case without sends expects `no_quorum` instead of `daemon_stopped` | Same name | Required: the old expectation was bug 1324 |
| `graceful_stop::majority_hands_the_ring_to_a_daemon_that_pauses_after_the_first_removal` | The pause begins at the notices, since no daemon exits before the handover | `..._pauses_after_the_barrier` | As strict |
| `open_bugs::daemon_that_fails_after_its_removal_request_does_not_give_daemon_stopped` | Name only | `graceful_stop::daemon_that_fails_before_its_barrier_...` | As strict |
| `ring_handover::restart_of_a_majority_keeps_the_generation_beside_leaf_only_hosts` | One `leaf_only` host is promoted even if the others restart at once | Same name | Required: one record removes the majority |
| `ring_handover::members_of_a_stopping_majority_do_not_wait_for_a_late_request` | Removed with the halving of the ring | `graceful_stop::majority_keeps_the_quorum_until_its_last_client_has_the_backlog` | Required |
| Five tests of `replicas::handover` | Every stopping host had to wait for the handover. Then any `commit_copies` of them sufficed | Same names | **Restored:** each holder waits, and every stopping host runs |
| `backlog_file::backlogs_whose_copies_exceed_the_budget_outlast_the_daemon` (expected failure) | An incomplete stream must end with `slow_reader` | `reader_whose_copy_exceeds_the_budget_is_told_of_the_discard` | Required |
| `backlog_file::stop_waits_longer_for_a_client_that_reads_if_its_file_does_not_fit`, `stop_waits_for_60_s_after_each_read_...` | 60 s instead of up to 600 s. A reader of 4 messages/s no longer completes | `reader_without_a_file_has_60_s_and_is_then_told_of_the_discard` | Required |
| `backlog_file::running_daemon_creates_no_backlog_file` | Every notice passes a file | `running_daemon_passes_a_file_and_counts_it_until_...` | Required |
| `backlog_file::backlog_of_any_size_outlasts_the_daemon`, and the users of `end_idle_readers` | The file must exist after 0 s instead of 10 s | Same names | As strict |
| `receiving::stop_waits_for_a_reader_while_it_reads_and_has_a_bound` | An idle reader has 60 s instead of 10 s, and gets `slow_reader` | Same name | Required |
| `stops::daemon_that_the_quorum_needs_waits_for_its_readers_before_it_leaves` | A budget of 24 MiB, so that no file fits. The reader now waits longer than `removal_timeout` | Same name | As strict |
| `test_stop_waits_for_a_client_that_receives_what_its_flush_has_read` | The daemon need not run after 13 s. The slow reads were dropped too | `test_client_that_receives_during_a_stop_gets_its_backlog` | **Restored:** 25 KB/s for 13 s |
| `test_backlog_file_arrives_if_another_thread_keeps_the_spare_descriptor[False]` (expected failure) | Expects `slow_reader` | `test_lost_backlog_file_leaves_the_notice_slow_reader` | Required |
| `test_backlog_outlasts_a_stopped_daemon_if_the_spare_descriptor_is_unusable` | One more case | `test_notice_states_whether_the_backlog_has_arrived_...` | As strict |
| The external script of bug 2003 | The burst runs in a thread, because the daemon now exits at 2.3 s, before it | The same faults, limits and verdict | As strict only with a burst before the exit, see below |

## Links, placement and retention

| Test at 3ef1fb0 | Change | Replacement | Result |
| --- | --- | --- | --- |
| Four tests of `network_failures` and one of `stalled_recovery` that lose datagrams above 1,200 bytes | The filter is 543 bytes, since the cluster now lowers its size | Same names. `datagram_limits` has the former fault | As strict |
| `network_changes::daemon_that_orders_nothing_behind_a_black_hole_reports_that_and_recovers` | A path of 576 bytes instead of 1,400 | Same name. `daemons_behind_a_black_hole_send_smaller_packets` has the former fault | As strict |
| `network_failures::short_probes_do_not_hide_a_path_that_loses_full_segments` | Waits for a lower size instead of another upstream, which did not show that the leaf is served | Same name | **Restored:** the drain runs under the fault |
| `open_bugs::throttled_daemon_that_is_cut_off_gives_its_notice_within_twice_removal_timeout` | 15 s instead of 20 s, and a lower bound | `throttled_daemons::..._after_removal_timeout` | As strict |
| Every simulation with multicast | Only ring members receive it | Same tests | The simulator was wrong: the daemon joins the group only as a member |
| The transcript `channel/full_window.txt` | A first window of 32 KiB instead of 64 | Same file | As strict |
| Every simulation that uses `start_cluster` | The setup also waits until the ring is spread | Same tests | Required, but see the seeds below |
| `replicas::resubmission::descriptor_replaces_the_fragments_that_are_in_the_log` | Three labels keep the late hosts out of the ring | Same name | As strict |
| `replicas::payload_loss::pause_majority` | Pauses followers too, until no majority runs | Same tests | As strict |
| `replicas::retention::daemons_that_share_their_items_are_removed_together` | Measured a holder instead of the leader | Same name | **Restored:** the upper bound applies to both |
| `replicas::backups::full_holder_is_not_counted_as_a_backup` | Another recipient, and the full holder's `FeedUp` is blocked | Same name | Required, see below |
| Four external scripts that crash a group of holders | They compute the groups by address order | Same verdicts | Three are as strict, by reading. `holder_group_crash` omitted one of its four groups, and holds for 30 rounds with all four |
| `slow_catch_up::leaf_that_receives_the_same_bytes_from_each_upstream_is_removed` | A stream recovers sooner, so the leaf of seed 0 advances during 20 outages of 600 ms, and is not due for removal | The same assertion after 40 such outages, and after 20 of 1 s, on 8 seeds instead of 4 | Accepted by a separate review. Each fault removes the leaf in 16 of 16 seeds, and in none without the rule |

## Identity

| Test at 3ef1fb0 | Change | Replacement | Result |
| --- | --- | --- | --- |
| `fingerprint::unresolved_names_that_the_cluster_lacks_count_against_the_applicant` | 2 resolved of 5 entries give `Unknown` | Same name | Required: bug 1401 |
| The two `config::tests::file_that_is_cut_off_...`, and the case of an empty file | Every length of three files | `file_that_is_cut_off_before_the_end_of_hosts_is_refused` | As strict |
| Five tests of `hosts::tests` about a retired entry | The start is refused, where it selected that entry. This reverses 1323, 1610 and 1612 for a host without `name` | `retired_entry_is_not_selected_while_an_added_one_could_match`, `host_name_selects_no_entry_if_a_majority_is_renamed` | Required: bug 1523 |
| `early_start::start_under_a_retired_name_waits_a_limited_time_for_an_added_host` | Removed with that wait | None | Required: bug 1523 |
| `slow_catch_up::lagging_leaf_reports_the_current_count_of_active_daemons` (expected failure) | No states while it lags, and the true count afterwards | `lagging_leaf_reports_no_states_until_they_are_current` | Required: bug 1325 |
| The client tests with a pair of daemons | Each pair has its own key | Same tests | As strict. They had failed through a [new limit](bug-2004-stale-generation-file-after-a-move.md) |

## Elections, `close` and the dispatch table

| Test at 3ef1fb0 | Change | Replacement | Result |
| --- | --- | --- | --- |
| Every conformance test | `max_lease_ms` is 500, or the test's lease | Same tests | As strict, see below |
| Ten tests of `test_client.py` | Their teardown accepts an unconfirmed `close` | Same names | As strict |
| `test_successor_waits_for_foreign_lease_until_its_holder_leaves` | The token must not follow a plain member's | Same name | Required: bug 306 |
| `test_received_token_outlasts_a_leave_and_a_restart_of_the_cluster` | Removed: a candidate's memory no longer raises a token | `test_token_of_a_claim_does_not_depend_on_the_candidate` | Required: bug 306 |
| `test_daemons_remember_the_token_of_a_candidate_whose_clock_is_ahead` | The token is planted in the file. Another election's token need no longer be lower | `test_daemons_remember_a_token_that_is_ahead_of_their_clocks` | Required: one token for the cluster |
| `test_token_rises_although_every_founder_has_restarted`, `test_token_file_is_written_again_...` | The earlier token is planted or is a real term's | Same names | Required |
| `test_claim_delays_no_later_request_and_ends_with_the_membership` | Recognizes a claim by its lease | Same name | As strict |
| `test_lease_of_an_evicted_member_is_repeated_until_it_expires` | Observes a real candidate instead of the bytes | `test_shorter_lease_waits_for_the_lease_of_an_evicted_member` | As strict |
| Two `test_lease_outlasts_...`, `test_lease_of_a_later_daemon_...`, `test_candidate_with_a_shorter_lease_waits_for_a_paused_leader`, and three unit tests of the tables | Removed with the inherited tables | `test_shorter_lease_waits_for_a_leader_of_an_earlier_generation`, `test_limit_is_that_of_a_majority_and_every_founding_covers_it`, `full_table_covers_every_absent_lease` | Required: bug 308 |
| `test_leases_of_other_elections_delay_no_claim_in_the_next_generation` | 200 elections and a real candidate | `test_elections_of_an_earlier_generation_delay_no_claim_beyond_max_lease` | Required: bug 1370 |
| Two tests of clients without the capability `claims`, and `test_recovery_counts_a_replica_that_only_sends_requests` | Removed with the code for programs of 1f108d6 | None | Required |
| The random schedules of `election::tests`, and `successor_of_a_paused_leader_..._despite_clock_skew` | No skew, so each seed draws another schedule | Same names, without that suffix | Required: the libraries read no wall clock |
| `test_reply_waits_until_a_second_replica_has_the_update`, `test_suspended_replica_gets_an_update_that_the_crashed_leader_confirmed_alone` | A leader no longer replies alone | `test_reply_waits_until_a_majority_has_the_update`, `test_leader_does_not_reply_alone` | Required: bug 307 |

## The simulator and the checkers

| Check | Change | Result |
| --- | --- | --- |
| `crates/checker` and `crates/audit` | A tail marker ends the gap-free prefix. Both check that only safe messages follow, in order | Required: bug 109. There is no other new exemption |
| P7.1 in the simulator | The marker ended this check for every daemon | **Restored** for the survivors of a ring loss. 300 seeds with 34,088 deliveries in tails pass, and the check fails if it includes lost hosts |
| P5.1 in the simulator | The age limit uses the `suspicion_timeout` in use instead of the file's | As strict: they differ only during a reload |
| `seeds` | The quick set is one parallel test of the same 400 seeds | As strict |
| Mutations | None is deleted. Five follow the moved rule with other text | As strict, by reading |
| `host_model::tests::faults_affect_only_their_targets` (new) | Accepted any reason for the suspension | **Restored** |
| `host_model::tests::weak_uplinks_limit_the_rate_and_cause_backpressure` (new) | A load that no data path can carry, without the drain and the history check | A test of the model, and not of the product |
| [Random operations](random-operations.md) (new) | After failed seeds, they no longer restart the last host that lacks a raised timeout, or a host whose list is not yet admitted. They accept a refused `stop --cluster` under a severe fault | The test was wrong: each refusal is documented |

## What is weaker

- **Fixed seeds.** A changed protocol or setup gives a seed another course, so the seeds that once failed need not reach their bugs any more. The seed of 1632 stopped failing before its fix. It and that of 1633 have scripted tests now. The other seeds were not examined.
- **The full holder.** Each replica now enforces its own `retention_bytes`. Without the added fault, the test's holder with 50,000 bytes removes the paused recipient, which 3ef1fb0 kept. That follows from the fix of [2002](bug-2002-retention-removes-idle-daemon.md): one replica with a low limit suffices for a removal.
- **The script of 2003.** Its burst at 3 s now follows the exit, so that run tests only a restart. Both versions fail on 3ef1fb0. The new one holds in three runs of three, and once each with a burst at 1, 2.2 and 2.3 s. `graceful_stop::connections_end_before_the_ring_is_handed_over` has the original window.

One expected failure is new: `replicas::retention::safe_messages_of_other_groups_remove_no_daemon` is the open part of bug 2002, and replaces no test.

**Wrong guess.** The conformance tests' `max_lease_ms` of 500 was suspected of hiding checks behind the wait after a founding. That wait applies only to a shorter lease, so the tests keep their timing.
With the default of 5 s, 67 of 71 selected election and dispatch table tests pass. The other four state the limit of 500 in their text.

## Changes with the new data path, the detector clock and the rule for slow readers

A reviewer who wrote none of them (a model) read each change against 14315720, and ran no mutation.

| Test | Change | Review |
| --- | --- | --- |
| `catch_up_is_stored_once_*`, `lasting_delay_of_an_origin_*`, `socket_reader_that_has_read_ahead_*` and four more of the slow readers | A stalled reader may be disconnected later: after up to 100 s instead of 12, 60 instead of 9, and 70 instead of 10 | **Not as strict.** The new rule changes that expectation. Each assertion that a fast reader stays is unchanged |
| `burst_*`, `catch_up_after_a_long_stall_*` | Replaced by `allowed_lag_is_*` | They tested the deleted inference. The replacement asserts exact times |
| The test of 1101 | Its first replacement delivered no view, and the bug returned as 2181 | **Restored,** with a reader that needs 40 s |
| `repeated_delays_*` | Had gained a reported delay of 4 s | **Restored** |
| The tests of 1160, 1422, 1620 and of 2002's safe messages | No longer expected failures | Stricter |
| `leaf_that_receives_the_same_bytes_*` | Lost its case with outages of 600 ms | That case required bug 2150. Its replacement has the same seeds and outages |
| The intake window's unit tests | Were deleted with the mechanism | **Restored** for the minimum, the maximum and the return to the base size |
| `follower_without_reports_is_demoted` | Its fault was narrowed after a failure | The old fault is **restored** as a second case |
| `record_forwarding`, `retain_messages`, the mutation `no-push-wait` | Follow the extra replica | Stricter, or removed with the behavior |
| `stopping_members_wait_while_a_transfer_advances` | 56,000 groups instead of 48,000 | A smaller snapshot had broken its premise. No limit changed |
| The digest's test | Its senders differ in their first byte | Weaker with the product, whose digest covers 4 bytes of a connection id instead of 8 |
| `follower_faults`, four conformance tests | Set-up, and libraries that read ahead | The same assertions |
| `host_scores` (new) | A slow host takes 3 times as long instead of 2, since a move under load needs a higher gain | Real hosts differ by 2, so `member_and_followers_with_half_the_speed_lose_their_roles_under_load` was added |
| `log_is_not_kept_while_a_learner_loads_the_groups` | The successor, on which the test injects a slow CPU, may be replaced as a slow member. Its suspension, removal or disconnect still fails | The test was wrong: it passed only if the run ended first. The faults and limits are the same |
| `hosts_ranks_the_ring_member_that_pauses_first` | One pause of 1.5 s and the first table, instead of pauses of 0.5 s until a table passes | A stall omits up to 0.5 s before the next deadline. Proposed by a review (a model) |
| The three tests of `policers` | The backoff's revert had dropped two of them | **Restored** in `policer_disconnects_no_client_and_half_of_its_rate_is_used`, without the limit on the drops, which is bug 2191 |
| The checker's P4.6 | If a closed connection's first lost send is safe, only a later safe delivery ends the excuse for a late outage | **A wider excuse,** for [seed 91019798](bug-902-failing-seeds.md). Reviewed (by a model): the recovery from the faults still bounds it, and a history fails it |
| The property test of the slow readers | The rule is also checked at each step above the limit, as the daemon now does. A disconnect may follow one step after the reader was above it | Required by [2201](bug-2201-limit-does-not-bound-a-stalled-reader.md). Reviewed (by a model) as slightly less strict |

Two tests failed on f6e09a69, and then passed only because later changes gave their seeds another course: [regression seed 91019798](bug-902-failing-seeds.md), and
[`large_messages_pass_a_downlink_of_250_kbit_s_with_a_short_queue`](bug-2202-short-silence-restarts-large-message.md). Both are traced. `flood_of_1_mib_messages_at_most_doubles_the_p99` passes by 1%.

## Tests of the monitoring

Both failed once on an overloaded machine. A review (by a model) found the first change as strict, and rejected the second, whose replacement is in the table above.

| Test | Cause | Change |
| --- | --- | --- |
| `failures_of_a_minority_and_of_a_majority_show` | It selected a ring member that a respread then replaced, so it killed no majority | It runs `ordercast wait` before the selection |
| `hosts_ranks_the_ring_member_that_pauses_first` | The first table with the paused host on top showed 150 ms for a pause of 500 ms, probably because a stall omits the time before the next deadline | It repeats the pause until one table has that host on top and over 250 ms |

## A test of the history

`history_stays_within_its_limit_and_the_unused_retention` required that a replay from the oldest position has no gap, even with `history_bytes = 0`. A message between that subscription and its join is then in no history, so `expired` is correct.
That case now accepts no gap or `expired`, and requires that nothing is replayed. An independent review narrowed it to those two results.

`batch_intervals::paced_follower_handles_several_batches_in_each_wake_up` is no fault test, but has [another load and a higher limit](busiest-hosts.md#a-changed-test) than at first. It still fails without the shared wake-ups.

## A power loss at a ring's decision

The simulator judged each fault by the newest ring that any daemon knew. In the seed 5100005028 of `campaign --non-voters`, two of three members lost their power just as one of them decided the next ring, so no survivor could learn that decision.
The ring was lost, as documented, but P6.4 found no cause. A power loss now also counts against the newest ring that a survivor knows. That replaces the same rule for a ring of one, and is **a wider excuse** only while no survivor has the decision.
The decided ring still counts too, because surviving acceptors can decide it again. `simulator_rejects_the_loss_of_a_ring_after_a_power_loss_in_the_previous_one` has a history that fails, 5 ms later.

**Review.** A model that wrote none of it accepts this excuse. The surviving member cannot tell whether its proposal was decided, so a majority of the only ring that it knows has failed.
A second review accepts it too, and notes that it reads the installed ring of the first 12 active daemons. So it also applies while a survivor has the decision but has not installed it. It excuses no lost message.

## Changes with the backfill, the late acknowledgements and the eviction of prefix subscribers

The same reviewer read every changed test against d7cc119e, and ran no mutation. `crates/checker`, `crates/audit` and the workload files are unchanged. No test or mutation was removed.

| Test | Change | Review |
| --- | --- | --- |
| `history_survives_a_pause_of_a_whole_holder_group` | No longer an expected failure. It also checks the clients' history | Stricter, with the same faults |
| `lossy_leaf_is_suspended_within_1_s_with_any_seed` (expected failure) | 400 seeds instead of 100, because the first 100 now pass | As strict: the limit and those seeds remain |
| `constant_delay_of_a_busy_host_leaves_a_useful_window` | Replaced by `delay_of_busy_hosts_leaves_a_large_window`, whose model has a queue of replies | Stricter: the same case and minimum, three more delays, and a limit for the median |
| `queue_of_a_slow_link_stays_short` | The same new model | As strict: the same rates and limits |
| `resuming_clients_get_the_messages_of_the_warm_up` | The host model spreads a host's resumptions over 0.5 s, which were simultaneous | **A milder load,** with the same assertions. It injects no fault. Replay times from the model before and after this change are not comparable |
| The host model's `kill` | Clients reconnect after the restart | A higher load. The assertions are the same |
| The simulator's `evict_subscriber` (new) | Ends the connection as a slow reader | No new excuse: the checker still accepts `slow_reader` only for a client that the test declares slow |
| The mutations' runner | Runs the tests that `tests.txt` lists for a patch, and no longer all tests | Stricter: a failure of an unrelated test does not count |
| `tests.txt` (new) | The tests listed for about 25 mutations were replaced, at least in part because those mutations had survived | **Not verified here.** A test that passes under its rule's mutation does not cover that rule |
| `no-cluster-check`, `no-consumed-position`, `no-follower-silence`, `skipped-payload` | Follow renamed or moved code | As strict, by reading |
| `run-tests`, `.ci/campaign` | Run the simulator beside the other tests, and the ignored tests of every package | No test is omitted |
| The C library's `interface_test.c` | Two checks of a receive's timeout skip `progress` events, which the new resuming variants get | As strict for the other variants, whose connections do not subscribe |
| The example of a hello in Java and TypeScript, Go's mock daemon, `test_recipes.py` | Follow the new capability, and select samples by test name | As strict |

Four tests were new, and changed after their first commit.

| Test | Change | Review |
| --- | --- | --- |
| `short_pause_of_a_follower_suspends_nobody_if_all_hosts_have_jitter` | A pause of 130 ms instead of 170 | **Restored:** it has both, and passes |
| `upstream_that_is_cut_off_during_a_reformation_suspends_no_leaf` | Outages of 135, 150 and 170 ms replaced those of 40, 60 and 100 | **Restored:** it has all eight, and passes |
| `leaf_that_delays_safe_messages_keeps_its_upstream_when_followers_are_added` | 39 hosts instead of 24, paused followers instead of crashed ones, three choices of the late leaves, and a wait of up to 100 ms until every leaf reports an upstream | Stricter: it now requires that other leaves have moved. The case with a crash is gone |
| Java's `ResumptionTest` | After a failed flush it requires a send to reach the daemon, and no longer only a member | Stricter |

## Changes after 19671fec

These were reviewed by a model that wrote none of the changes. It read the diff of all tests, the checker, the simulator's checks and the mutations, and compared the test modules inside source files with a script. It ran no mutation, and did not review the new tests or the new history rules. It ends at 4f9dc63e.
The authors' lists lacked several rows of the next table, among them the first, second and fifth.

| Check at 19671fec | Change | Result |
| --- | --- | --- |
| The checker requires a cause for `history_unavailable` and for an unknown outcome, in runs with few failures | Disabled in every run with subscribers, in favor of the history rules. Those tolerate six known violations, of which two are gaps | **Restored,** except in the new history runs, which fill their stores. A low `retention_bytes` no longer excuses a gap |
| A simulated subscriber accepts an unknown outcome only in another generation | Also after `history_ms` | **Restored.** The guarantee has no such limit, and no daemon forgets an outcome by its age |
| A tail before `no_quorum` is complete, unless a daemon has restarted | Required only of the listed survivors of a ring loss, so of nobody in a general seed | **Partly restored:** also of a daemon that, like a majority, had no recent fault. The rest is required, because a minority or a suspended daemon now gets a short tail instead of none. The earlier rule rejects only the ring-loss seeds 454, 755 and 758 of the first 1,200, whose daemons were cut off or in a minority |
| The survivors of a ring loss agree | Also without a majority, except for subscribers. A paused survivor may get a payload after its delivery elsewhere | Stricter. The exceptions apply only to new kinds of runs, and the first has an expected failure |
| Each own view of a connection matches a request | One join of `$daemons` is accepted, if a stop ends the connection's replay with `slow_reader` | **Weaker,** and required by [that report](abandoned-replays.md). Members of `$daemons` see a join that no client has requested |
| Only a slow reader gets `slow_reader` | Also a replaying connection, with the cause that the replaced notice needed. Any other notice during a replay is a violation | Stricter. The same disconnects are accepted |
| A SUBSCRIBE gets an answer for each target | One for a repeated group | As strict: a missing answer still fails |
| `handover_of_the_history_leaves_a_majority_time_to_restart`: the exits follow the notices within 4 s | The quorum ends within 11 s, and the exits follow within 3 s | **Weaker** by the 10 s that [the fix](bug-2204-history-delays-a-majoritys-restart.md) costs, and the stopping hosts' clients wait that long. It now also requires the exits within 4 s of the running client's last confirmed send |
| `stop_of_all_active_daemons_waits_for_a_recipient_that_catches_up`: 13 to 33 s | 23 to 43 s | Required by the same cost. The margins are the same, and no guarantee bounds this stop |
| `oldest_position_of_an_idle_cluster_ends_as_lost_...`: `lost` within 30 s | No answer for 15 s, then `expired` within 3 s of a `history_ms` of 20 s | Required, because `lost` was false. **Weaker** in time: by default the answer takes 60 s |
| `history_stays_within_its_limit_and_the_unused_retention` | A low `retention_bytes` must no longer shrink the history | Required by its own budget, and as strict for `history_bytes`. See below |
| The expected failure of 2473 | Scripted, because its seed passed | As strict. The seed is **restored** as a passing test |
| The expected failure of 2470 | Became a passing test, which then failed again | **Restored** as an expected failure |
| The expected failures of 2482 and 2483 | Passing tests with the same seeds | Stricter. 2483 was never traced, so its seed shows no fix |
| Every simulation runs at protocol version 8 | At 9, apart from a few directed tests | **Weaker for version 8,** at which every upgraded cluster starts. The ring-loss seeds 0 to 39 passed once at 8, with the earlier rule for tails |
| `types.txt` only gains lines | `Probe` and `Searching` have a further suffix | As strict: the released datagrams are now fixtures too |
| Two tests of `access_rules.rs` | They delete the record of the last accepted file | As strict: the refusal by the cluster is still tested, and a new test covers the record |
| `socket_flush_does_not_buffer_events_without_bound`: the error within 1 MB of events | Within 5.5 MB, at the same limit of 100 KB | **Weaker,** and required by the [receive window](receive-window.md): a library buffers twice the limit plus 5 MiB. Every event must still arrive |
| The expected failures of 971 and 2600, the example of a hello, and Go's mock daemon | Passing tests, and a new capability, which the mock declines | Stricter, or as strict |
| The configuration's tests, `upgrades.rs`, `bad_input.rs`, the alerts' time scale, the chart's check, the recipes and four mutations | Follow new fields, helpers or moved code | As strict. The chart's check expects no zone if the API server lacks that feature gate |

Two independent memory checks exceed their bounds since the history has its own budget. Copies of them ran twice on a9cfb409, and the excess is the history alone.

| Peak RSS in MiB | With `history_bytes = 0` | Earlier bound | With the default | Bound plus 512 |
| --- | --- | --- | --- | --- |
| Retention for a paused leaf | 284 and 309 | 364 | 390 and 433 | 876 |
| 150 stalled readers | 476 and 479 | 672 | 953 and 956 | 1,184 |

The check of bug 3208 gives the socket directory the image's mode but the owner root, so the daemon cannot start. With the image's owner, 65532:0, it passes and the foreign write is denied. With root and the earlier mode, it shows the bug.

The next review read two later changes. The seed of bug 2470 passed again by timing and became a passing test, which is stricter, because three history seeds remained that bug's expected failure.
`start_stop_with_backlog` waits until the command has its notice. That lost the case of a crash before the notice, which `cluster_stop_fails_if_a_daemon_crashes_before_the_notices` has **restored**.

## Changes after f3dab886

A model that wrote none of the changes read the diff of all tests, the checker, the simulator's rules and the mutations, and compared the test modules inside source files with a script. It ran no mutation, and did not review the new tests. It ends at d53a8fe4.

| Check at f3dab886 | Change | Result |
| --- | --- | --- |
| The seed 7300007446 passes | An expected failure of [2473](bug-2473-slow-upstream-evicts-a-subscriber.md) | **Weaker,** but it hides no regression. With 300 other values of `Parameters::seed`, its scenario evicts a subscriber in 14 runs on f3dab886, and in 12 on 8776525c |
| `DelayedRequest`, `EvictedFastReader`, `AbandonedReplay` and `UndoneLeave` fail no run | They fail it. `UnorderedSubscription` is a known part of `AbandonedReplay`. `UndoneLeave` forgets a leave at that connection's next join | Stricter. That part needs a lost ring, a SUBSCRIBE without a position, and every message up to the daemon's position. It occurs in 1 of the first 120 seeds |
| Every abandoned replay is reported | Not if its drain is at the limit of memory and its reader has been blocked in a send | **Restored** as the known kind `DrainAtMemoryLimit`, with an expected failure. That excuse left no trace, and bug 2906's passing test had three seeds with an incomplete replay. The dropped seed 81 is back too |
| The checker requires a join view before an own leave view | `add_earlier_leave` accepts a leave view that ends any replayed group | **Partly restored:** the simulator requires that the SUBSCRIBE had a leave of that group. The checker alone still accepts an unrequested one. Only directed tests detect a position that is too early |
| The final message of a run follows the probes | It waits until no events are held behind a replay | As strict: that wait replaces the one for the final message behind the replay, with the same timeout. An eviction meanwhile still passes the rules for notices |
| A simulated reader's held events count as unread, and it flushes after every request | They do not count, and a replay's SUBSCRIBE has no flush. Half of the history seeds have a smaller pool | Required: the daemon counts likewise, and a flush would end every deferred join. The budget still counts held events |
| The expected failure of 4182 | Its seeds pass, and two others replace them | Stricter |
| The expected failure of 4183 | Scripted, because its seed passed | As strict. It shows the loss in a replay instead of the rule `LossWithoutCause` |
| `lagging_follower_is_demoted` | Two followers are first demoted as slow, and a third as lagging | Required by the early rule, with the same fault on the third |
| `tail_has_no_message_that_the_removal_of_its_origin_has_discarded` | The origin is suspended before its message | Required by the held admissions. The same counts of messages and of tail deliveries |
| A send behind a replay is ordered in 1 to 2 s, and a group is joined near the replay's end | Within 20 ms, and only a prefix is joined late | Stricter, and required |
| A stalled replay's reader is evicted at its receive limit | It gets everything, or is evicted without a gap beyond the history | Required |
| Three tests of `abandoned_replays.rs` | A budget of 8 MiB, and the ring is lost only after the joins | Required. A loss before the join is now `UnorderedSubscription` |
| The reader of `start_stop_with_backlog` joins | It subscribed, which only a new test needed | **Restored** |
| `reader_that_only_flushes_is_evicted` | Its flushes may fail with `ReceiveBufferFull` | Required by 4483. The load and the assertion are the same |
| The scripts of 2709, 3001, 3009, 3010, 4020 and 4480 to 4482 | Deleted for smaller tests of their causes | Each script held once on 8776525c. **Weaker** for 3010, whose test checks the accounting and no process memory, and for 4480 and 4481, which have no test with a library |
| The scripts of 2501, 2502, 2506 and 2507 | Deleted for simulations | They now must pass. Those of 2501 and 2502 assert the roles instead of the latency, and that of 2502 has loss instead of a throttled CPU |
| The survivors of a random ring loss agree | At protocol version 8, only after the loss of a minority | As strict: only new seeds run at that version |
| The state file's test, `test_tail.py`, the tail's model, the test of 3107, the script of 3003, `history/verdicts.rs`, `HeapLimitTest`, `no-safe-wait`, `no-handover` | Further assertions or actions, or moved code | Stricter, or as strict |

Three later changes were read by somebody who did not write them. A ring loss at version 8 requires agreement only after the loss of a minority: those runs are new, and the guarantees promise no more at that version. The reload episode restores only the timeouts, which changes no run at version 9. The drain beyond a survivor's history was an expected failure, and now requires every message.

## The record check

A model that had not written the [record check](record-check.md) reviewed its earlier changes. The last four rows are that model's own, and have had no review.

| Rule | Change | Result |
| --- | --- | --- |
| `delivery_time` counts from the send | A resent message, or one behind its sender's replay, counted from the end of that replay | **Weaker, and restored:** a stalled replay excused any delay, and `replay_time` skips slow readers. It now counts from the opening of the submitting connection |
| `host_replacement_during_partition` allows no notice | It allows one on the isolated daemon once the partition has lasted `removal_timeout` | Required: the guarantees give that notice, and every other scenario has the rule. The run no longer shows that bug 1634 prolongs the adoption |
| `notice_time` is 13 s for every notice | 17.38 s for `no_quorum` if the client lacks a safe message that was in flight, or is replaying | Required: a tail may add 6 s to a removal's bound of 11.38 s. Every other client keeps 13 s |
| An own leave view needs an own join view | A resuming connection may get one without, in its replay | Required by the fix of 3107. It needs an unanswered leave, and precedes the live events, and both now have a corruption. **Weaker:** its position is not compared with the original leave's, so an early one could hide the messages in between |
| `get_last_cursor` is the last position before the tail marker | It is that of the last message of the tail | As strict: one exact value, which the guarantees call no valid cursor |
| One build with default settings | Options for two builds and for further settings | As strict |
| `slow_reader` bounds the unread bytes by the limit | An excess that matches bug 2151, 2903 or 4890 is printed with that number | The same limit, but that excess no longer fails the run. The short run of CI fails for none |
| A notice precedes the end of its scenario | That of a lost generation has 6 s more | Required by the tail |
| Notices, exit statuses and waits for a payload | See the [table](record-check.md) | Required. The `slow_reader` of a replay at one daemon's stop is documented only in [Daemon details](../docs/internals/daemon.md#stops) |
| The self-test has nine scenarios on 20 daemons, and 78 corruptions | Six on 10 daemons, and over 90. Some corruptions select other records | Stricter: a known bug's report is no detection, and several corruptions must name their own record |

## Changes after b9697a47

Each review is by a model that had not written the change. Only that of the stop's duration used a trace, and the others are by reading.

### Rules that were too loose

The narrower rules have had no further review.

| Rule | What it accepted | Now |
| --- | --- | --- |
| `check_gap`, for [4621](bug-4621-oldest-waits-for-unreachable-daemon.md) | Under traffic, `expired` for any replay from the oldest position that had waited 1 s near a fault. That includes the result of 4903 | The faults must also have impaired links, processors or the reader, or have silenced as many daemons as a message has copies. Any other such `expired` is the violation `ExpiryInUnnecessaryWait`, also after an eviction, which used to excuse it. **Still loose:** the rule counts the silent daemons, and does not ask what they store. No run has shown the new violation |
| `may_have_moved` in `random_limits` | A silent omission after any copy, also that of a repair | The replay must also start within the oldest quarter of a store that is three quarters full. **Still looser than the docs,** which allow an eighth of a full store: the test sees messages, and no segments. It does not show that this store's segment has moved |
| The late exit in `fault_export.rs`, for 4581 | A stop that hung for no reason explained the notices after it | Another fault, which is not mild, must have been active between the stop's start and the restart. **Still loose:** the length of the delay is not compared with that fault's |

### Reviewed tests

| Tests | Result |
| --- | --- |
| `late_exits`, `drains`, `history_copies`, `moves`, `test_open_bugs.py` | As strict or stricter |
| `drain_outlasts_the_cut_in_the_next_generation` | **Weaker:** it starts from a cursor, because a reader from the oldest position without a page is no longer drained ([4925](bug-4925-member-without-a-cursor.md)) |
| The cases of `random_limits` | It lacked version 8 and uneven traffic, and so missed 4903 and 4900. Both were added. The first fix of 4900 loosened one assertion and required the result of [5005](bug-5005-crashed-leaf-fails-oldest-replays.md), and both changes went with that fix |
| `stop_of_all_eligible_hosts_waits_for_a_suspended_recipient` | As strict: a new phase of 10 s moves both bounds by 10 s. That phase ends at its timeout with three copies unfinished, on which the test asserts nothing |
| `catch_up_is_stored_once_*`, `lasting_delay_*`, `socket_reader_that_has_read_ahead_*` | Stricter when reviewed. The fixes of 4921 to 4923 then put back the limits of b9697a47 |
| `allowed_lag_is_*`, `delay_of_an_origin_lasts_*`, `report_that_follows_*` | **Weaker for fast readers,** which was [4922](bug-4922-batch-reader-evicted-after-pause.md). A second review found the limits of b9697a47 restored, apart from two cases of the first: 5 s for 8, and 9 s for 14 |
| `burst_adds_only_its_size_*`, and the test of 2151 | Expected failures, the second as in b9697a47. The first keeps its lower bound |
| `burst_of_views_*` | **Reversed** for 1101: a stalled reader can stay for 5 to 7 s after join views |
| The deleted `first_late_iteration_*`, the former `delay_stops_extending_*`, the tests of 2152, 4600 and 4701 | As strict or stricter |
| The property tests of the slow readers | Stricter at exactly the groups' rate. With one message size and no restart, they cannot show 4921 or 4923 |
| `running_host_that_has_missed_a_change_does_not_block_a_cold_start`, `daemon_that_reaches_only_a_younger_cluster_*` | **Weaker:** their hosts reboot, because a founding after a plain restart has become slower |
| Two tests in `quorum_lease.rs` | Another set-up, with the same subject and assertions |
| `test_lease_limit.py`, which replaces a script of 317 | **Weaker when reviewed:** it had no control, and with a lease of 6 s instead of 15 s a slow run proves nothing |
| `prefix_load.rs`, `moved_daemons.rs`, `limit_file.rs`, `lease_file.rs`, `identity.rs`, `upgrades.rs`, `test_election_rules.py`, `corrupt_member_list_is_not_delivered`, the chart's tests, the renamed scripts | As strict or stricter |

### Two tests that the last fixes broke

Both keep their seeds, workloads and timing. The part of each that fails is now an expected failure, so both are **weaker**. A model that had not written the changes confirmed that. In its experiments, both old expectations held without the fix of 4925, and the second test still failed without the fix that it was written for.

| Test | What fails | What must still pass |
| --- | --- | --- |
| `replays_of_one_dominant_origin_outrun_the_expiry` | In the seed 234, a reader of a prefix, by [4182](bug-4182-replay-below-capacity-expires.md) | That seed's readers of groups, and all readers of the seed 252 |
| `loss_after_the_join_hides_no_message_*`, now `loss_after_the_request_*` | The earlier replay ends with `lost`, by [5030](bug-5030-loss-before-the-first-page.md) | It gets every message from before its request, and the later replay completes |

### Changes without a review

- The expected failure for 4890, `removal_without_a_resend_*`.
- The removal of `every_graceful_restart_of_a_majority_keeps_the_history`, whose seed has joined another test, and of three scripts for 3003, 2602 and 2204, which simulations replace.
- The further cases that detect mutations, in `completed_decrease_leaves_no_longer_lease`, `full_holder_answers_fetches`, `late_datagram_of_a_removed_replica_opens_no_link` and `late_snapshot_does_not_replace_the_state_of_a_new_follower`, and the shorter test lists of twelve mutations.
- The last four rows of [the record check](#the-record-check), and the table in [its own file](record-check.md).
- `slow_daemon_that_stops_during_its_suspension_keeps_its_clients`, which must now pass, and the scripts that became `fixed_*.py` late, such as those of 4000, 4003 and 4941.
- Test bodies that became helpers for expected failures: in `tails::exchange`, `history_copies`, `moved_daemons`, `change_window`, `test_lease_limit.py`, the scripts of 2607 and 2903, and `late_non_voters_are_suspended_up_to_a_quarter_of_all_daemons`. The last passes only with its own seed ([4940](bug-4940-late-leaves-resume.md)).

## External scripts that fail their set-up

The product no longer reaches the state that these four prepare, so they check nothing. These tests of the project cover their bugs.

| Script | Test |
| --- | --- |
| `2003_late_backlog_fails_restart` | `graceful_stop::connections_end_before_the_ring_is_handed_over` |
| `lost_payload_blocks_ring` | `replicas::payload_loss::ring_whose_members_all_need_a_lost_payload_gives_notices` |
| `retention_removes_ring` | `ring_member_is_removed_only_once_it_has_left_the_ring_whatever_the_reason`, and `replicas::payload_loss::loss_of_a_payload_that_most_daemons_need_keeps_the_generation`. Neither reaches the retention limit in a whole cluster |
| `table_counts_replica_twice` | The conformance test `test_restarted_replica_does_not_count_twice` |
