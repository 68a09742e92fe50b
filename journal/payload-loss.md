# The loss of a payload

## Problem

A daemon whose stream lacked a payload for 0.5 s was suspended, and removed after `removal_timeout` like any other. Nothing checked that the payload was lost.

- With real daemons, a pause of 6 or 7 of 10 followers suspended healthy daemons, and removed 2.
- In the simulator, the crash of 45 of 100 hosts disconnected every client in 10 of 100 runs. The suspension of 5 of the 55 survivors ended the quorum, and the generation with it.

## Causes

| Cause | Fix | Test in `replicas/payload_loss.rs` |
| --- | --- | --- |
| A waiting daemon stopped counting for quorum, although it echoes every lease round | The sequencer lists it in `waiting_daemons`. It counts until its upstream finds it silent | `pause_of_every_holder_keeps_the_quorum…` |
| Its wait, its own earlier pause and its later one shared one `removal_timeout` | The timeout restarts when it begins or ends a wait | `pauses_of_a_recipient_and_of_the_holders_do_not_add_up` |
| A timer declared the loss | A search asks every daemon that has been a replica since the payload was stored. Only an answer "no copy" from each is a loss | `payload_is_lost_as_soon_as_the_last_holder_is_removed` |
| A fetch never asked a demoted replica that had had a push, and each suspension for a payload demotes a follower | The same search | `…while_another_replica_has_a_copy` |
| A new upstream started at the last ordered acknowledgement, and waited for a payload that the leaf had already delivered | It skips to the position in the leaf's header | `leaf_that_has_the_message_does_not_need_its_lost_payload` |
| The origin submitted the last copy to its next upstream, which dropped it as a duplicate | That upstream keeps it for `removal_timeout` | `origin_that_submits_its_messages_again…` |
| A paused holder was asked again every 25 ms on a reliable link, and answered each request after its pause | A link with unanswered data gets no further request | `paused_holders_get_no_further_requests` |
| The removal of most ring members ended the generation | A member leaves by the planned reformation of a graceful stop | `loss_of_a_payload_that_most_daemons_need_keeps_the_generation` |

Counting a waiting daemon is safe because the lease rests on its own echoes, whatever its state.

## Options

| Option | Verdict |
| --- | --- |
| No suspension while a daemon waits | Not built. A safe payload follows the missing one in its stream, so every safe message would wait for up to `removal_timeout` |
| Only a longer timeout | Not built. Clients would wait 20 s although restarted holders prove the loss within 1 s. It remains as the bound for a holder that is admitted but unreachable |
| A record that names the lost item, and removes all its destinations | Not built. A destination can have the message without an ordered acknowledgement, and only its upstream knows that |
| The upstream stays silent to a waiting daemon when the quorum is lost, so that its timeout runs | Replaced by a flag in the stream's header. A silent upstream cannot tell whether the daemon answers |
| That flag only on a waiting stream | Wrong. A stream that had just got its payload replayed the earlier quorum, which restarted the daemon's timeout |

The simulator first checked a removal when a daemon reported it. In one seed every daemon waited, so none reported it. It now checks each request of an upstream against the memory of every process.

## How often a payload is lost

`cargo run --profile simulation -p ordercast-sim --example payload_loss -- --failures 45` crashes random hosts at once, of 100 without failure domains, under
100,000 agreed messages per second. At most 4 are ring members. Each cell is the number of 100 runs in which a surviving daemon gave notices, and how many daemons did.

| `replica_count` | Failures | Recipient daemons of a message | Before, on cc10c99 | After, on 2dd0c97 |
| --- | --- | --- | --- | --- |
| 40 | 25 | 1 | 0 | 0 |
| 40 | 45 | 1 | 16: 1 to 18 in 6 runs, and all 55 in 10 | 13: 1 to 5 |
| 40 | 45 | 10 | 4: 5 in one run, and all 55 in 3 | 4: 4 or 5 |
| 89 | 25 | 1 | 1: 2 | 1: 1 |
| 89 | 45 | 1 | 29: 1 to 4 | 14: 1 or 2 |

The simulator has checked for each remaining removal that no process had a copy.

## Real daemons

The promise check ran 30 daemons on one busy machine, with a ring of 5, 10 followers and 3,000 sends/s. It paused 6 or 7 followers six times, for 2, 4 and 9 s. No client was disconnected.
One pause of 9 s suspended 4 healthy daemons as `payload_unavailable` until it ended, which the check reports as `HealthyIsActive`. That remains possible whenever the origin pauses with the holders before their pushes.
