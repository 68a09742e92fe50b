# 848: a host with a veto voted for one without

**Found by** an independent test of the operator's tools (a model), with the script `vetoed_host_votes`.

**Symptom.** Two retired hosts with an old list founded a second cluster, although a running host had refused one of them. The other could not reach that host, or started during its pause.

**Cause.** Only the founder consulted its vetoes, and the candidacy selected the host that had none. Only the founder probed every silent host, too. A voter probed one at random in each round, so in 1 start of 50 it had not asked the running host yet.

**Fix.** A founding vote states whether its sender has a veto. The founder then counts that vote only in a majority of [confirmed lists](bug-984-confirmed-voter-ignores-veto.md).
A founder's reply to a vote lists the hosts that do not answer it, including those whose names it cannot resolve. The voter probes them for 200 ms, and only then does its vote count.

| Option | Result |
| --- | --- |
| A vetoed host only stops voting | Failed. A vote from before the veto outlasted the founder's survey |
| Each voter probes every host that it has not heard | Not built. That is 160,000 probes at each cold start of 400 hosts |
| Each voter probes the hosts that the founder has not heard | Chosen. A host that is searching with the founder's list has no veto |

**Cost.** Two bytes in each probe, and one bit for each host in a founder's replies. A start of all hosts, and a founding by daemons with a confirmed list, send no further probe.
Otherwise, in the simulator, 400 listed hosts of which 1 or 190 are down become active 0.2 s later: after 759 instead of 556 ms, and 713 instead of 523 ms. They exchange 13,160 instead of 9,169 probes and replies, and 88,073 instead of 5,818.

**Tests.** `founding::retired_host_with_a_veto_does_not_vote_for_one_without` and `retired_host_asks_the_running_one_before_its_vote_takes_effect`. Each fails without its part of the fix.
