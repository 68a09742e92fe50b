# 682: one overflow ended all early connections of a generation

**Found by** an independent test of the fix of [102](bug-102-direct-message-before-admission.md) (a model).

**Symptom.** After direct messages to 16,384 absent daemon names, each connection that preceded its daemon's admission got `daemon_removed`, for the rest of the generation.

**Cause.** The table had dropped a recipient, and one flag then stood for every name.

**First fix.** Names in `hosts` were recorded beyond the limit. Early clients of a non-voter still got the notice.

**Fix.** Since [681](bug-681-direct-message-across-generations.md), no client has a connection before its daemon's admission, so the table and the notice are removed.

**Tests.** Those of 681. The table's unit tests were removed with it.
