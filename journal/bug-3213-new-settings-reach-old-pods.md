# 3213: new settings reached the pods that an update had not replaced

**Found by** the independent review of the assumptions about outside systems (a model), by reading.

**Symptom.** After an invalid setting had stopped an update, any old pod whose container restarted would fail too.

**Cause.** All pods mounted one ConfigMap, which the kubelet updates in place.

**Fix.** Each pod has its configuration file in an annotation, and mounts that. An upgraded release keeps the earlier ConfigMap unchanged, because its old pods need that for a restart.

**Rejected.** A ConfigMap that is named by its digest: Helm deletes the previous one while the old pods still mount it.

**Open.** The key's Secret is still updated in place, so an invalid key file reaches old pods. An annotation must not hold the key.

**Test.** `check_new_settings_reach_only_new_pods` fails with the earlier templates. A release of the chart of 0.3.0 kept its ConfigMap through two upgrades and a rollback, without pods.
