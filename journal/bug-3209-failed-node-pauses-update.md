# 3209: a failed node pauses the update of the non-voters (open)

**Found by** the independent review of the assumptions about outside systems (a model), by reading.

**Cause.** The DaemonSet's controller counts a node without a ready pod against `maxUnavailable`, which is 1. It has no setting that omits failed nodes.

**Why the default stays.** Any higher value also replaces that many healthy daemons at once, so two instances of a service could lose their daemons together. The manual promises one at a time. A paused update loses nothing, and [raises an alert](bug-3211-pending-pod-raises-no-alert.md).

**Mitigation.** `nonVoters.maxUnavailable` is a value. It has no test.
