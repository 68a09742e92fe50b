# 2806: a stalled Java or TypeScript client made the others lose messages

**Found by** the independent test of the operator's tools (a model). It is the same bug as [2607](bug-2607-stalled-client-expires-cursors.md).
