# 2800: a rolling restart lost the oldest part of the history

**Found by** the independent test of the operator's tools (a model). It is the same bug as [2601](bug-2601-rolling-restart-loses-history.md).
