# 113: a replaced generation confirms sends after a pause that both clocks omit (open)

**Found by** reading, and shown by an independent test of the known bugs (a model), with the script `omitted_pause`.

**Symptom.** Five ring members of 11 hosts resume after the others have formed a new generation. They confirm agreed sends that no member of the new generation receives.

**Cause.** The lease rests on clocks.

**Why no local fix exists.** If no clock advances and no datagram arrives, the members' state equals that of a run without the pause, in which they must confirm. Only a round trip to a majority that begins after the request tells the two runs apart: see [the lease](quorum-lease.md#a-pause-that-the-clock-omits).

**The part that is closed.** A safe message makes that round trip, because its release needs a quorum and the acknowledgement of every active daemon. A `flush` after a safe send therefore never succeeds in a replaced generation. This needed no change.

**Periodic lease rounds are too slow for a confirmation.** They are 50 ms apart and two overlap, so by calculation each `flush` would take over 100 ms.

## An attempt with rounds on demand

It was built on 0c3b30b, worked, and was not kept. The old side still delivers the message with it.

- After an entry with a client's request, the sequencer emits one item to every daemon, unless a round is running. The round ends when a quorum has acknowledged that item, and a second item tells the origins.
- An origin frees its send buffer and its windows at the position, as before. Only the confirmation waits. A client's own window waits too, because the client protocol has one counter for both.
- No round is needed if `commit_copies` members are a majority of the hosts, as with up to 9 hosts by default.
- An upstream reports a round's acknowledgements at once, but for only one round in 12.5 µs per host.

The script `omitted_pause` held in 3 of 3 runs. In the simulator, with a one-way delay of 50 µs and messages of 200 to 600 bytes to small groups, over one second:

| Hosts | Other sends per second | Median `flush` in ms, before and after | Datagrams above an idle cluster's, in thousands, before and after | The same without the limit on rounds |
| --- | --- | --- | --- | --- |
| 11 | 0 | 0.45, 1.0 | 5, 9 | 9 |
| 11 | 1,000 | 0.65, 1.4 | 62, 132 | 132 |
| 11 | 20,000 | 0.55, 1.55 | 193, 207 | 207 |
| 400 | 0 | 1.15, 2.1 | 50, 88 | 87 |
| 400 | 1,000 | 1.05, 8.35 | 307, 491 | 1,526 |
| 400 | 20,000 | 1.1, 8.45 | 1,569, 1,708 | 2,484 |
| 400 | 20,000, of which 2% are safe | 1.1, 3.05 | 2,004, 2,399 | 2,888 |

`workloads/torvane.toml` was not run with it, so whether that load fits is unknown.

| Failure in the simulation suite | Handling |
| --- | --- |
| A `flush` waited 5.7 s while most daemons lacked a payload | Those daemons count without an acknowledgement, as for a safe message. A `flush` still waits 0.5 s for their suspension |
| A learner with a slow CPU never caught up, probably because of the rounds' further entries | One round in 10 ms during a transfer |
| The tests of the lease observe confirmations, and would have passed without a lease | The simulator also observes positions |
| A sender with a window of 2 MB reached 36.7 MB/s on a path of 16 ms, where its test requires 40 | Not fixed. The test then counted positions |
| A member with 50% loss suspended its healthy leaf. Of 40 other seeds, that happened with 0, and with 1 without rounds | An upstream's own lateness counts for 150 ms longer |
| A slow leader needed two reformations for its replacement, with 1 of 16 seeds | The wait for the learner includes one rotation |
| `late_leaves::leaf_with_a_full_link_is_suspended_once`: the backlog after the suspension drained later, and a message waited 53 ms instead of under 30 | Not fixed. It was the only failure of the last run, and the reason to drop the change |

## Checks

**Tests.** `omitted_pauses::safe_message_after_a_pause_that_every_clock_omits_is_not_ordered`, and the expected failure `agreed_message_after_a_pause_that_every_clock_omits_is_not_ordered`.

**Script runs.** On 693cd65 it held in 1 of 3. In the other two, the resumed daemons confirmed 1 of 5 sends.
