# 2715: a valid lease was denied while its daemon waited for a tail

**Found by** an independent test of the libraries (a model), with the script of this number.

**Symptom.** After the loss of the quorum, a candidate's `receive` failed with "the lease exceeds the cluster's max_lease_ms = 0".

**Cause.** `Node::get_max_lease` returned zero outside a generation. Before the tail existed, no connection was open then.

**Fix.** There is no limit before a generation's first quorum. The notice discards the claim.

**Test.** `tails::daemon_denies_no_valid_lease_while_a_client_waits_for_its_tail`.
