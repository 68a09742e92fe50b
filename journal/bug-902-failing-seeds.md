# 902: 8 of 20,000 random seeds disconnected clients or lost an unflushed send

No seed reported a second order or a gap, and none was shown on real processes.

**Found by** the simulator, in the seeds from 91,000,000 on 2bc6af1, with the [narrowed excuses](checker-excuses.md).

| Seeds | Result |
| --- | --- |
| 91002199, 91018907 | Fixed as [955](bug-955-ring-stall-counts-as-record-loss.md) |
| 91002284, 91015481 | Fixed as [940](bug-940-leaf-waits-for-lost-ring.md) |
| 91017170, 91018800 | Fixed as [941](bug-941-lost-ring-retains-applicants.md) |
| 91019798 | The checker was wrong: see below |
| 91001502 | The assertion was wrong: see below |

## Seed 91019798

A client sent a message at 3.20 s, and closed at 3.33 s without a flush. Four ring members had overloaded links, and nine further faults began between 3.30 and 4.45 s.
No agreed message that any client sent after 3.3 s was delivered. The last fault paused the whole ring for twice `removal_timeout`, which ended the generation, so the guarantees allow the loss.

The checker accepted such a loss only if the outage began within one recovery timeout of the close, 0.5 s here. It began after 0.66 s.
That period now restarts with each fault that begins in it, but only until a message that was sent after the close is delivered. The other excuses keep their periods.
The first version lacked that limit, so a series of unrelated faults could excuse any loss. A review of the change (a model) found that.
The histories `rejects_message_lost_at_client_exit_before_late_outage` and `rejects_message_lost_at_client_exit_while_others_are_delivered` have both sides of each limit.

**It failed once more** during the changes of the data path. A member with a link of 80 Mbit/s left a client's sends unordered for 1.9 s while others were delivered, and then a partition ended the generation.
**Wrong guess:** that the member starved its own origin. On f6e09a69, the first lost send was safe, and the others waited behind it, as they must.
Four overloaded members and a series of faults had stopped the releases: no safe message that any client sent after 1.69 s was delivered. The messages that had ended the excuse were agreed ones of other connections.
If the first lost send is safe, only a safe delivery now ends the excuse. With that change alone, the seed passes on f6e09a69.
The history is `rejects_safe_message_lost_at_client_exit_while_other_safe_ones_are_delivered`.

## Seed 91001502

Nine followers lost power while a leaf was paused, and the leaf was removed as `payload_lost`. Just before the fault, six daemons had the payload that it needed: the sender's and five other followers.
All six were among the nine, so the guarantees allow the notice. The assertion had considered only the scenario's own sender, and not those of the workload.

It now excuses the notice only after a crash, if no process has the payload and its origin is not running. On 246f59e, the seed then passed, and still failed with the mutation `no-origin-copy`.

## Later seeds

Of 1,500 seeds from 92,500,000 on cced322, two failed. Both pass on 246f59e. The delayed notices of the first are [fixed](bug-902-late-token-hop-postpones-notices.md).

| Seed | Report | From the trace |
| --- | --- | --- |
| 92500043 | `no_quorum` up to 1.9 s after the last fault, with a `removal_timeout` of 1 s | Two members of a lost ring of four make offers and answer joins again after the faults end, probably because a late hop of the token counts as progress. That delays the founding, and their own notices |
| 92500382 | A paused leaf is removed as `payload_lost` after the crash of four hosts | The wrong assertion of 91001502. With its correction, the seed passes on cced322: no process had the payload, and its origin was not running |

Of 5,000 seeds from 96,000,000 on 0998031, three failed: 96000895, 96001515 and 96002559. Each gives a notice although its daemon returned within `removal_timeout`.
All three have `commit_copies = 1`, with which a ring tolerates no failure, and a `removal_timeout` below the recommended 20 × `suspicion_timeout`.

| Seed | From the trace | Result |
| --- | --- | --- |
| 96002559 | A partition stalled a promotion for longer than `removal_timeout`, after which the learner had discarded its snapshot. The members give up about 0.5 s later, so they completed the promotion, and lost the ring | Fixed. A learner keeps its snapshot twice as long, which costs that memory for another 10 s after an abandoned transfer. `ring_loss::learner_keeps_its_snapshot_while_a_stalled_ring_can_promote_it` fails without the fix |
| 96001515 | A follower crashed with the only copy of a payload, so the removals as `payload_lost` were correct. The simulator checks each request for such a removal after the upstream's poll. A ring of one requests and applies it within one poll, so two requests were neither checked nor excused | The simulator was wrong. An upstream now also reports the requests that its last poll has applied. The excuse has the same conditions, and the seed is a regression seed |
| 96000895 | A member crashed, which lost the ring, so the notice was correct. It came 4.6 s after a pause of the other members had ended, with a `removal_timeout` of 0.97 s. Members count as working for five token timeouts after the last hop, and followers for two more. Earlier faults had raised that timeout to 0.5 s | Fixed: see [below](#late-notices-after-the-loss-of-a-slow-ring) |

Of 2,000 seeds from 97,000,000 on 22dced1, one failed: 97000784, which also fails on b5949a3. A daemon with a slow CPU stayed in a lost generation for 7.6 s after the faults had ended, probably because it does not count its own stalls.
One of the other three hosts was stopped meanwhile, which ended the new generation's quorum. The late daemon could not restore that, so the clients got `no_quorum`.
It is [fixed](bug-417-replaced-generation.md), and the seed is a regression seed.

## Late notices after the loss of a slow ring

A member that has seen no hop for one lease now states a lapse of the lease to its daemons and followers, and confirms no quorum to others. It keeps serving its streams as before.
The notices thus come at most about one lease and one `removal_timeout` after the loss. The cost is that a slow ring which stalls for that long disconnects its clients, where it had up to seven token timeouts instead of the lease.

The first version lacked the rule for other daemons' requests, and the followers of a crashed feeder were as late as before.

`ring_loss::loss_of_a_slow_ring_gives_notices_within_two_removal_timeouts` has a `removal_timeout` of 2 s. Without the fix, its last notice comes after 4.5 s. Seed 96000895 passed before the fix too, because its course had changed, and is a regression seed.
