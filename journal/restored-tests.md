# Tests whose fault or limit had been relaxed before 1f108d6

| Test | Relaxation | Now |
| --- | --- | --- |
| `majority_keeps_ordering_through_120_partitions` | da58f89 removed the limit of 1 s | `waits_through_120_partitions_are_under_1_s` has the limit, with the original seed and eight others. The original seed meets it, with 0.86 s. The test is an expected failure of [bug 418](bug-418-repeated-partitions.md) |
| Four tests of a member that loses entries | e3a877e added the loss of pings | Each also runs with the original fault. One passes, and three are expected failures of [bug 670](bug-670-faults-that-spare-pings.md) |
| `lossy_member_leaves_although_it_has_just_received_the_token` | e3a877e lost pings instead of `Prepare` | Also with the original fault: an expected failure of bug 670 |
| Two tests of slow members, and two of late followers | e3a877e delayed every datagram | Also with the original faults and limits: four expected failures of bug 670 |
| Two tests of a lost decision | e3a877e selected the coordinator | Each also runs with any coordinator, and passes. The excluded member's upstream then lacks the decision, so the original wait for its stream could never end. That case waits 100 ms instead |
| Random runs with slow links | e3a877e removed the delay of the slow member's token and streams, and shortened a wait | Both are restored, and the slow member is again a target of the further fault. The faults during moves of leaves have no equivalent, since leaves no longer move |
| `record_waits_about_four_hops_for_a_token_holder` | 40430c3 raised the limit from 19 ms | Not restored. The design needs up to 11 hops of 2 ms, so that limit was wrong. Without forwarding, the median wait is 21.7 ms and fails the present limit of 17 ms |

Since 1f108d6, the fix of [842](bug-842-undone-change-revives-generation.md) has ended a generation at the reboot of half of the hosts, and its test changed to restarts and to reboots of a minority.
`reboots_of_one_half_after_the_other_keep_the_generation` has the earlier fault, as an expected failure of [bug 740](bug-740-restart-ends-generation.md).
No fix exists without state that outlasts a reboot: the other half has the same inputs if the rebooted one has ordered under a list that differs by one name.
