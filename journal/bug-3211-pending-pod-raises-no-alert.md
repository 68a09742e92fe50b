# 3211: a pending pod raised no lasting alert

**Found by** the independent review of the assumptions about outside systems (a model), by reading.

**Cause.** The alert tested `up == 0`, but a pod without an address is no scrape target.

**Fix.** `OrdercastDaemonMissing` compares the active with the configured hosts, and reads the DaemonSet's status from kube-state-metrics.

**Not changed.** A tainted node gets a daemon only with `nonVoters.tolerations`. With every taint tolerated, an upgrade would put pods on nodes that cannot run them, and each of those would [pause all updates](bug-3209-failed-node-pauses-update.md). A client pod on such a node does not start, because its `hostPath` is missing.

**Test.** The case of a pending voter or non-voter in `alerts-test.yml`. No real kube-state-metrics has run.
