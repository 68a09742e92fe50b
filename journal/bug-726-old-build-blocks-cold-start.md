# 726: a searching host of 1f108d6 with another list blocks a cold start (open)

**Found by** an independent test of the operator's tools (a model), on bf408e7, with the script `old_build_host_blocks_cold_start`.

**Symptom.** One host has missed both the upgrade and a change of `hosts`. The other 20 stay `searching` while it runs.

**Cause.** A refusal without the suffix of [405](bug-405-one-host-vetoes-cold-start.md) counts as one from a running cluster.

**Why it stays.** 1f108d6 sends the same bytes whether it is searching or has a quorum. Ignoring them would let upgraded hosts with another list order beside a running cluster of that build. The changelog's upgrade step says to stop every listed host.

**Test.** The expected failure `admission::tests::searching_host_of_version_6_does_not_veto_a_founding`.
