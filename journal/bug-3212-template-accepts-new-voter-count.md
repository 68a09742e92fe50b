# 3212: under `helm template`, the chart accepted a new `voters.count`

**Found by** the independent review of the assumptions about outside systems (a model), by reading.

**Cause.** The check used `lookup`, which is empty there.

**Fix.** An immutable ConfigMap has the count, so the API server refuses a new one. It is in an earlier sync wave of Argo CD, which then applies nothing else.

**Rejected.** The count in the StatefulSet's selector: that field is immutable, so no installed release could upgrade.

**Open.** `kubectl apply` reports the refusal, but applies the other objects.

**Test.** `check_fixed_voter_count_without_lookup`. Argo CD has not run.
