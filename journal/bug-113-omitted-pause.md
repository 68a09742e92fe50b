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

The old side still delivers an agreed message to its own clients, and an old leader [keeps its token](bug-308-two-leaders.md). Closing the first would add a round to every delivery. The proof above excludes only a fix without that round, and one with it was not attempted.

The `stateright` model has no generations, so it does not cover rounds.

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
