# 113: a replaced generation confirms sends after a pause that both clocks omit (partly open)

**Found by** reading, and shown by an independent test of the known bugs (a model), with the script `omitted_pause`.

**Symptom.** Five ring members of 11 hosts resume after the others have formed a new generation. They confirm agreed sends that no member of the new generation receives.

**Cause.** The lease rests on clocks.

**Why no local fix exists.** If no clock advances and no datagram arrives, the members' state equals that of a run without the pause, in which they must confirm. Only a round trip to a majority that begins after the request tells the two runs apart: see [the lease](quorum-lease.md#a-pause-that-the-clock-omits).

**Periodic lease rounds are too slow for a confirmation.** They are 50 ms apart and two overlap, so by calculation each `flush` would take over 100 ms.

## Fix: rounds on demand

- After an entry with a client's request, the sequencer emits one item to every daemon, unless a round is running. The round ends when a quorum has acknowledged that item, and a second item tells the origins.
- An origin frees its send buffer and its windows at the position, as before. Only the confirmation waits. A client's own window waits too, because the client protocol has one counter for both.
- No round is needed if the members that can commit are always a majority of the hosts, as with up to 9 hosts by default.
- An upstream reports a round's acknowledgements at once, but for only one round in 12.5 µs per host.
- A stopping daemon is drained only after its rounds. Without a quorum no round ends, so a client can get a notice for a request that was delivered.

A second reading (a model) found two gaps in the first version:

| Gap | Correction |
| --- | --- |
| With 9 hosts and a ring of 7, no round ran, because 5 members commit. But 4 commit too, by a reformation | The exemption counts the smaller of `commit_copies` and a majority of the ring |
| Every daemon that was suspended for a missing payload counted without an acknowledgement, so one of them could complete a minority | They count only with a [reply](#daemons-that-wait-for-a-payload) |

## Daemons that wait for a payload

Such a daemon cannot get the round's item, and without it a `flush` waited 5.7 s for paused holders. 8efc600 therefore counted it without an acknowledgement if the active daemons were no quorum.
If the pause began in that state, the old side confirmed requests and delivered safe messages.

- Its upstream now sends it a query with the round's position, outside the stream, every 10 ms until the log has the reply. Only the same incarnation replies.
- In that state, a safe message is released only by the end of a round that began after its payload.

The cost arises only in that state: two datagrams for each waiting leaf and round, and one more round for a safe message.

## What remains

The old side still delivers an agreed message to its own clients, and an old leader [keeps its token](bug-308-two-leaders.md). Closing the first needs a round before every delivery. That was built, and [not kept](#failed-attempt-a-round-before-each-position).

The `stateright` model has no generations, so it does not cover rounds.

### What no fix can close

Assume that a pause can begin between any two steps of a process, and that no clock shows it. The paused hosts are a minority that can commit.

1. **No delivery is both correct and free of a round.** Let a run deliver message m, and let no majority have taken part between its send and that delivery. In a second run, the hosts that took part pause just before the send,
   and the others form a generation and stay cut off. Those hosts have the same inputs in both runs, so they deliver m in the replaced generation.
2. **With any number of rounds, a replaced generation can still deliver.** In a run without a fault, take the last datagram that a daemon receives before it delivers m. In a second run, it pauses just after that datagram until it has been replaced.
   Its inputs are the same, so it delivers m, while the new generation's clients never get it. A further round only moves the last datagram.
3. The same holds for a client between its `receive` or its check of a token and its action. Only the resource that it acts on can refuse that, by a fencing token.

A round can therefore ensure only that m was *sent* before the replacement: the majority that answered has a host in common with the new generation's, which left later.

## Failed attempt: a round before each position

It was built on eb12b56, in about 180 lines of the sequencer.

- Where rounds are needed, the sequencer queues each accepted request or descriptor, and gives it its position at the end of the next round. The confirmation then needs no further round.
- A safe message's payload is emitted at once. Its release also orders the queued records before it.
- A stop, a disconnect and a report of a send delay wait behind their origin's queued records. A feeder treats a round's acknowledgements as urgent.

The first version lacked the second rule and the urgency, queued every disconnect, and had as many failed tests. Holding the messages in the recipients' daemons was not built: it needs the same round, and the loss of the ring could then discard a flushed safe message.

**It closes the bug.** The expected failure below passed, and so did that of [110](bug-110-restart-with-lower-timeout.md). No run failed the history check.

**Cost.** An agreed message takes as long as a safe one. These are simulated waits in ms, with default settings, 2% of safe messages, and 2,000 sends/s, or 15,000 from 100 hosts on. Each cell is one run of 1 s.

| Hosts | One-way delay in ms | Agreed p50 / p99 without it | With it | Safe p99 without and with it |
| --- | --- | --- | --- | --- |
| 9 | 0.2 | 2.1 / 3.2 | 2.1 / 3.2 | 6.2, 6.2 |
| 11 | 0.2 | 2.2 / 3.5 | 5.2 / 7.2 | 6.4, 6.6 |
| 11 | 1 | 6.9 / 13.0 | 17.6 / 25.7 | 23.7, 23.8 |
| 100 | 0.2 | 4.1 / 5.7 | 8.7 / 11.1 | 9.9, 9.7 |
| 100 | 1 | 13.9 / 24.0 | 31.5 / 40.2 | 37.2, 37.6 |
| 400 | 0.2 | 4.4 / 6.1 | 10.5 / 14.5 | 10.5, 10.5 |
| 400 | 1 | 15.6 / 27.0 | 36.3 / 47.2 | 40.4, 45.8 |

Real daemons were not run.

**Why it was not kept.** With no test changed, 23 of the 704 simulation tests failed. Three are expected failures that passed: the two above, and one of bug 419. The other 20:

| Tests | Result | Kind |
| --- | --- | --- |
| `leaf_failure_delays_only_safe_messages`, with followers | An agreed message waited 23 ms, where 15 are allowed | A documented limit |
| `record_waits_about_four_hops_for_a_token_holder` | A median of 41 ms, where 17 are allowed | The round's delay |
| Five tests of `late_leaves` | Other daemons' messages waited 31 to 32 ms, where 30 are allowed | Likewise |
| Two tests of `intake_fairness` | No position for 52 and 53 ms, where 40 are allowed | Likewise |
| `window_grows_until_a_long_path_carries_the_load` | 36 MB/s, where 40 are required | Likewise |
| `flood_to_64_groups_at_most_doubles_the_p99` | 666 ordered messages, where 1,000 are required | Probably likewise |
| `burst_passes_a_downlink_of_250_kbit_s` | The leaf's client was disconnected | Not traced |
| `full_link_with_large_segments_sends_more_than_it_drops`, `member_that_loses_datagrams_in_either_direction_leaves_the_ring_promptly` | A healthy daemon was suspended or excluded | Not traced |
| `busy_ring_replaces_its_members_within_2_s`, `member_or_leader_with_random_outbound_delays_becomes_a_leaf` | A third reformation, and a slow member that stayed | Not traced |
| `surviving_members_infer_a_commit_that_only_leaves_have_seen`, `request_after_a_pause_that_every_clock_omits_is_not_confirmed`, and two tests of `payload_loss` | Their set-up requires a position without a round | The tests would have to change |

By the first part of the proof, every fix has the round's delay.

## Failures that the rounds caused in the simulation suite

A first attempt on 0c3b30b was dropped because of the late leaf.

| Failure | Handling |
| --- | --- |
| A `flush` waited 5.7 s while most daemons lacked a payload | See above. A `flush` still waits 0.5 s for their suspension |
| A learner with a slow CPU never caught up, probably because of the rounds' further entries | No round is urgent during a transfer |
| The tests of the lease observe confirmations, and would have passed without a lease | The simulator also observes positions. Those tests use `count_unordered_requests`, which omits the requests that wait only for a round |
| A sender with a window of 2 MB reached 36.7 MB/s on a path of 16 ms, where its test requires 40 | Not fixed. It is an expected failure of [1131](bug-1131-costs-exceed-earlier-test-limits.md) |
| A member with 50% loss suspended its healthy leaf. Of 40 other seeds, that happened with 0, and with 1 without rounds | An upstream's own lateness counts for 150 ms longer |
| A slow leader needed two reformations for its replacement, with 1 of 16 seeds | The wait for the learner includes one rotation |
| `leaf_with_a_full_link_is_suspended_once`: the backlog after the suspension drained in 227 ms, where 200 are allowed | An older weakness: [bug 1055](bug-1055-late-leaf-throttles-senders.md) |
| `hosts_found_a_cluster_if_every_path_loses_large_datagrams`: all were active, but the third host did not join the ring in time | The test required by accident that a transfer has at most 1,322 bytes. With the rounds' state and items it had about 1,345. Fixed-width integers in the snapshot saved too little. The test now requires active hosts, and `hosts_complete_their_ring_if_every_path_loses_full_jumbo_datagrams` has the former assertion and limit |

## Cost

In the simulator, for the first attempt, with a one-way delay of 50 µs and messages of 200 to 600 bytes to small groups, over one second:

| Hosts | Other sends per second | Median `flush` in ms, before and after | Datagrams above an idle cluster's, in thousands, before and after | The same without the limit on rounds |
| --- | --- | --- | --- | --- |
| 11 | 0 | 0.45, 1.0 | 5, 9 | 9 |
| 11 | 1,000 | 0.65, 1.4 | 62, 132 | 132 |
| 11 | 20,000 | 0.55, 1.55 | 193, 207 | 207 |
| 400 | 0 | 1.15, 2.1 | 50, 88 | 87 |
| 400 | 1,000 | 1.05, 8.35 | 307, 491 | 1,526 |
| 400 | 20,000 | 1.1, 8.45 | 1,569, 1,708 | 2,484 |
| 400 | 20,000, of which 2% are safe | 1.1, 3.05 | 2,004, 2,399 | 2,888 |

b5949a3 and the first version ran alternately three times on an idle EPYC VM with 32 vCPUs: `ordercast bench workloads/torvane.toml --set duration_s=15 --daemon-set suspicion_timeout_ms=2000`. No send was refused.
That version lacked the rule for transfers, the two corrections and the fix of bug 1055. The runs vary more than the builds do.

| Figure | Before | After |
| --- | --- | --- |
| Agreed p99 in ms | 19.3, 55.8, 26.6 | 23.0, 30.0, 18.1 |
| The same with `--replica-count 75 --set message_rate=60000` | 71.7, 139.3, 72.2 | 294.9, 75.3, 65.5 |
| Steal time in core seconds | 22, 166, 12 | 95, 42, 5 |

## Checks

**Tests.** In `omitted_pauses`: `request_after_a_pause_that_every_clock_omits_is_not_confirmed`, `confirmation_does_not_wait_for_a_paused_minority` and `safe_message_after_a_pause_that_every_clock_omits_is_not_ordered`. In `payload_loss`: `waiting_minority_does_not_count_for_a_confirmation` and `waiting_majority_that_answers_confirms_requests`.
`waiting_majority_does_not_count_for_a_confirmation` and `waiting_majority_does_not_count_for_the_release_of_a_safe_message` fail without the queries.

**Expected failure.** `agreed_message_after_a_pause_that_every_clock_omits_is_not_ordered`.

**Script runs.** On 693cd65 it held in 1 of 3. In the other two, the resumed daemons confirmed 1 of 5 sends. With the rounds it held in 3 of 3.

**The proof** was [checked again](vm-generation.md#the-other-proofs).
