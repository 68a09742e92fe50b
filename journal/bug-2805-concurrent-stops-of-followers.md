# 2805: a scale-down put every copy of the history on one daemon

**Found by** the independent test of the operator's tools (a model). It is the same bug as [2602](bug-2602-concurrent-stops-merge-copies.md).
