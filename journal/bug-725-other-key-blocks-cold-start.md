# 725: a listed host that serves another cluster under another key blocks a cold start (open)

**Found by** an independent test of the operator's tools (a model), on bf408e7, with the script `other_key_host_blocks_cold_start`. It is the cost of 0fb2d7f.

**Symptom.** 20 of 21 hosts stay `searching` while that host runs. `status` showed only that its key differs.

**Cause.** Its mark vetoes the founding, as [114](bug-114-old-key-founds-second-cluster.md) requires.

**Why both cannot be fixed.** In both cases new processes are a majority of their list, and one listed name and address answers with a quorum under an unknown key. The two lists, keys and histories can be the same in both, and only the operator's intent differs. Founding gives a silent second cluster in one, and waiting gives an outage in the other. The outage is the lesser harm.

**Change.** A daemon that other searching hosts answer reports the mark as the refusal `other_cluster`, with the host's name, in `status`, `/healthz` and the log.

**Test.** `identity::cluster_starts_although_a_listed_host_serves_another_one_with_another_key` checks that report with real processes, and then fails as expected.
