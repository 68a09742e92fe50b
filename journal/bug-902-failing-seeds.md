# 902: 8 of 20,000 random seeds disconnect clients or lose an unflushed send

**Open.** No fix was tried. The causes are guesses from the event traces, and none was shown on real processes.

**Found by** the simulator, in the seeds from 91,000,000 on 2bc6af1, with the [narrowed excuses](checker-excuses.md).

| Seed | Symptom | Probable cause | Expected failure in `seeds.rs` |
| --- | --- | --- | --- |
| 91002284 | A daemon is admitted to a generation 6 ms before its end. It does not join the next one, and its new clients get `no_quorum` twice | It never leaves a generation in which it has seen no quorum, or only late | `daemon_that_is_admitted_to_an_ending_generation_joins_the_next_one` |
| 91001502 | 9 hosts lose power while a leaf is paused, in a cluster with 9 followers. The leaf is removed as `payload_lost`, with a notice | It needs a message whose sender's daemon was among them. The guarantees allow that loss, so the simulator's assertion would be too strict | `paused_leaf_outlasts_the_crash_of_every_follower` |

The other four were not traced. None reports a second order or a gap.

| Seeds | Report | Expected failure in `seeds.rs` |
| --- | --- | --- |
| 91015481, 91017170 | `no_quorum` that no fault explains, just before or after a new generation's founding | `new_generation_forms_before_the_next_notice` |
| 91018800 | A notice, although the daemon returned within `removal_timeout` | `daemon_that_returns_in_time_keeps_its_clients` |
| 91019798 | Nobody delivers an accepted agreed message that has no position, around a change of the generation | `accepted_send_outlasts_a_change_of_the_generation` |

Seeds 91002199 and 91018907 are fixed as [955](bug-955-ring-stall-counts-as-record-loss.md).
