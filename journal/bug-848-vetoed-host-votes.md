# 848: a host with a veto voted for one without (partly open)

**Found by** an independent test of the operator's tools (a model), with the script `vetoed_host_votes`.

**Symptom.** Two retired hosts with an old list founded a second cluster, although a running host had refused one of them. The other could not reach that host, or started during its pause.

**Cause.** Only the founder consulted its vetoes, and the candidacy selected the host that had none.

**Fix.** A founding vote states whether its sender has a veto. The founder then removes that host's vote, unless its list is confirmed.

**A failed attempt.** A vetoed host first only stopped voting. The test still failed, because a vote from before the veto outlasted the founder's survey.

**What remains.** Only the founder probes every silent host, and a voter probes one at random in each round. A majority that has just started can therefore found before a voter has asked the running host, if the founder cannot reach that host.

**Cost.** One byte in each probe.

**Tests.** `founding::retired_host_with_a_veto_does_not_vote_for_one_without`, which fails without the fix, and the expected failure `retired_host_asks_the_running_one_before_its_vote_takes_effect`.
