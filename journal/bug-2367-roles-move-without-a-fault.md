# 2367: hosts with much steal time cause reformations and suspensions (partly fixed)

**Symptom.** On 400 virtual hosts, all five checked runs of `torvane.toml` and `torvane-faults.toml` violated P10.3, and nothing else. Without a fault, 1 to 5 reformations replaced ring members in 60 s. With faults, a late leaf was suspended during another daemon's pause.

**Wrong guess:** that the placement and the detector only responded as designed, so that [wider limits](slowest-percent.md) were needed. They did not suffice. [Traces of each verdict](where-the-time-goes.md#without-role-changes) showed four causes.

| Cause | Evidence | Change |
| --- | --- | --- |
| Two stalls within one batch passed for a slow link. The stream's window then fell to 8 KiB, which made the leaf late, and a slow link shortens the late period to a third | 1,072 reports from 240 hosts in 25 s. In three runs, all eight traced suspensions for lateness were on such links | Data that arrives above the slow rate earns a credit, and nothing shows a slow link until that is used. The next run had 2 reports, and no suspension for lateness |
| A follower's silence limit lacked the leaves' margin for jitter | One or two followers in a run were suspended as silent when their steal time rose | They have the margin. The failure of a follower is detected up to 120 ms later on such hosts |
| The margin was zero in a new epoch and on a new stream, and a former follower had half the late period | Two demoted followers were suspended when their lag was back at 18 and 54 ms | The margin outlasts the epoch, and uses the upstream's shortest round trip. The period is halved only after a loss. This has no test |
| Members were exchanged for steal time, which soon moves on | Up to five times a minute | With clients, the gain must also hold without the steal time and the run queue |

**Result.** [Four checked runs](where-the-time-goes.md#the-last-check) at 150,000 sends/s then passed, one of them with faults. One at 180,000 did not.

**What remains.** On the hosts of the traces, about once in a minute, a member's host loses 0.7 to 1.3 of its 2 cores. The member then stalls the token or is slow, and is replaced. That is a failure of the host which no fault log has, so the checker, which is unchanged, reports it. [Keeping such replicas](where-the-time-goes.md#without-role-changes) collapsed the cluster.

**Not built.** No suspension for lateness while another daemon is silent: it would hide the causes above, and let a late leaf delay safe messages for the whole outage.

**A follower's steal time** now ends in an [early demotion](demotion-budget.md), and a new follower's pings do not count during its catch-up. `demotion_budget.rs` tests both, and `modeled_faults::steal_time_on_followers_leaves_the_full_rate_and_a_short_tail` has a mean safe p99 of 570 ms without them.
A member's steal time remains open, as the expected failure `modeled_faults::steal_time_on_a_ring_member_delays_no_message_by_1_s`.
