# 2901: `stop --cluster` abandoned a replay

**Found by** the independent check of the record of requests (a model). It is the same bug as [2801](bug-2801-cluster-stop-ends-replay.md).
