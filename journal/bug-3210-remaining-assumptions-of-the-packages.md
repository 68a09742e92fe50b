# 3211, 3212, 3213, 3214: assumptions of the chart and the package (open)

**Found by** the independent review of the assumptions about outside systems (a model), by reading. None was run, no fix was attempted, and none has a test.

| Bug | Symptom | Cause | Proposed fix |
| --- | --- | --- | --- |
| 3211 | A pending pod raises no lasting alert, and tainted nodes get none | The alert tests `up == 0`, but a pod without an address is no target. The chart has no default toleration or priority | Alert on missing active hosts and on the DaemonSet's status, and tolerate every taint |
| 3212 | `helm template` accepts a changed `voters.count` | The check uses `lookup`, which is empty there | Put the count into an immutable field |
| 3213 | An invalid setting reaches old pods whose containers restart | The kubelet updates the mounted files of all pods | Name the ConfigMap and the Secret by their digests, and run `check-config` in a hook |
| 3214 | An unattended upgrade stops at an edited file, or replaces it by a cluster of one | The packaged file has changed since 0.2.0, so dpkg asks | Keep that file unchanged, or install it only as a template |
