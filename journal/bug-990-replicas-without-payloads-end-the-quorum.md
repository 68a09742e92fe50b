# 990: a majority's stop lost the flushed messages of a lagging recipient

**Found by** an independent test of the fix of [911](bug-911-majority-restart-loses-payloads.md) (a model), with the script `majority_restart_payloads`.

**Symptom.** 20 of 24 hosts stopped while a recipient's daemon was paused. The recipient got a third of 7,000 flushed messages, and then `daemon_removed`.

| Cause | Fix | Test in the simulator's `replicas::handover`, which fails without the fixes |
| --- | --- | --- |
| A replica without a needed payload ignored the sequencer's wait, so its exit ended the quorum that the copying needs | It waits too | `replicas_without_payloads_keep_the_quorum_for_the_handover_of_a_majority` |
| The copying filled the downlinks of the three remaining followers. The leader demoted all of them as slow within 1 s, because its limit of a sixth counted the stopping replicas as present | The limit counts only eligible replicas | `last_holder_is_not_demoted_as_slow` |
| A slow follower's backoff of 16 s outlasted the former holders' wait of `removal_timeout` | Only the shortest backoff delays a holder that a handover lacks | `backoff_leaves_no_handover_without_a_holder` |
| Only copies counted as progress, so the holders exited in the middle of the recipient's catch-up. Without a daemon that could take copies, they did not wait at all | A suspended daemon's acknowledgements count as progress. Without such a daemon, the majority waits for the catch-up | `stop_of_all_eligible_hosts_waits_for_a_suspended_recipient`, `stop_of_all_active_daemons_waits_for_a_recipient_that_catches_up` |

**Wrong guess.** The first cause was found by reading, and the script failed in 3 of 3 runs with its fix alone. The leader's log then showed the demotions. The earlier tests had slowed only the former holders' uplinks, which makes no new holder late.

**Runs.** The script held in 3 of 3 runs, and once each with only `leaf_only` hosts remaining, with only leaves remaining, and with downlinks of 25 instead of 100 Mbit/s.

**Cost.** The stop lasts as long as the copying or the catch-up. With 70 MB due, it took 7 to 9 s at 100 Mbit/s, and 92 s at 25 Mbit/s. While over a sixth of the replicas stop, a slow follower keeps its role.
If all eligible hosts stop beside an active `leaf_only` daemon or non-voter, a daemon that has just crashed delays them until its removal.

**Remainder.** If every active daemon stopped, a suspended one had to answer within about 2 s of the last signal, so that a dead host delayed no cluster stop. The rule of [1035](bug-1035-cut-off-daemon-in-cluster-stop.md) replaced that exception.
`graceful_stop::cluster_stop_waits_for_a_partitioned_recipient_that_keeps_running` was an expected failure until then.
